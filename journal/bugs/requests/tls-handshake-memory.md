# Unauthenticated TLS handshakes took four times --memory

**Found by** an independent test of the limits. 8,000 connections each sent 64 KB of an incomplete ClientHello.

**Cause.** All handshakes ran at once, and `crypto/tls` buffers a message of 64 KiB.

**Fix.** A handshake, or a later message without text, may take 20 KiB. The handshakes that run at once [fit the client memory](distant-tls-handshakes-queue.md). While all are in use and none completes, one that is silent for 2 s is closed, and further ones after 100 ms. A handshake counts only once its first record is whole: in an independent check, 3,000 single bytes had delayed a client by 9.5 s.

**Test.** `TestOversizedHandshakeIsRefused` and `TestStalledHandshakesAreBoundedAndExcludeNoClient` in `internal/server`.
