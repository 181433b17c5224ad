# The TLS handshakes of redirected clients stalled the destination

**Found by** an independent test of the stock clients. When a cutover redirected 15,000 clients to a node with one processor, writes to its other slots stopped for 5 s and it lost its leadership.

**Cause.** Each handshake had its own goroutine, outside the scheduler, so thousands competed with those of Raft.

**Fix.** At most half of the processors, and at least one, compute handshakes.

**Test.** `TestHandshakeWaitsForAProcessor` in `internal/server`.
