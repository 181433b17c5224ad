# After one MOVED, a slot's owner redirected a busy connection to itself without end

**Found by** an independent test of the stock clients. After a slot had moved away and back, a node-redis client with 600 reads in flight could not write to it.

**Cause.** A redirect covers the commands that have already arrived, but it ended only when the connection had no input at all.

**Fix.** It records the offset of the input that had arrived before its reply, and ends there.

**Test.** `TestRedirectEndsOnAConnectionThatIsNeverIdle` in `internal/server`.
