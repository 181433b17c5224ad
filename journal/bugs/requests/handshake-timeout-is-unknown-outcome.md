# A timeout of the TLS handshake counted as an unknown outcome

**Found by** a developer, by reading the code.

**How it showed.** In a test with a listener that never answers, the error was not one that the tools retry, although no command had been sent. `AUTH` had the same fault.

**Cause.** `IsDialError` recognized only errors of the TCP connection.

**Fix.** `Dial` marks each of its network errors. A rejected certificate or password stays final.

**Test.** `TestTimeoutBeforeTheFirstCommandIsADialError`.
