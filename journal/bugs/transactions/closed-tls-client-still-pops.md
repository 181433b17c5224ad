# A blocked pop took elements for a TLS client that had closed

**Found by** an independent test of the stock clients. Python's asyncio sends `close_notify` and keeps TCP open. Five such workers lost 5 of 10 elements.

**Cause.** A blocked connection looked for a disconnect only on the TCP socket.

**Fix.** It also decrypts what has arrived, within the limit of other input that is read ahead. All blocking commands share that path.

**Test.** `TestCloseNotifyEndsABlockedPop` in `internal/server`.
