# Thousands of TLS handshakes at a round trip of 150 ms delayed new connections by 2 to 3 s

**Found by** an independent check of the limit on handshakes.

**Cause.** Each handshake counted as 128 KiB, the worst case, also while it waited a round trip for its client. 1,000 ordinary ones
in that state were measured at 24 KB each.

**Fix.** A handshake counts as 32 KiB, and as 96 KiB more once its input needs over 8 KiB. So 3.4 times as many overlap in the same
memory. A larger burst still queues.

**Test.** `TestHandshakesOfDistantClientsOverlap` and `TestLargeHandshakesAreCountedSeparately`.
