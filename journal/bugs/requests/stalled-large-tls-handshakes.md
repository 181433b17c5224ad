# Stalled large TLS handshakes excluded other large ones until the authentication timeout

**Found by** an independent check of the limit on handshakes, by reading. A unit test then showed it.

**Cause.** Handshakes with over 8 KiB of input have a limit of their own, a sixteenth of that of all handshakes. A silent one was
closed only while the overall limit was reached.

**Fix.** A large handshake that is silent for 2 s is also closed while the limit of large ones is reached.

**Test.** `TestStalledLargeHandshakeExcludesNoLargeHandshake`.
