# A TLS handshake that sent single bytes kept its permit for 10 s

**Found by** a review of the limit on handshakes. A test then showed it.

**Cause.** Each byte restarted the 2 s after which a stalled handshake yields its permit.

**Fix.** The waits of a handshake add up.

**Cost.** None is known. While other handshakes complete, a slow one still keeps its permit, so a flood that completes some can delay new clients.

**Test.** `TestHandshakeThatSendsSingleBytesExcludesNoOther`.
