# With ioredis's scaleReads, a write overtook a read behind another pipeline's transaction

**Found by** an independent check of the forwarding. Without any fault, `GET k`, `DEL k` returned nil and deleted the value in 20 of 300 rounds, beside a pipeline with `MULTI` on the same slot.

**Cause.** The follower redirected the transaction, and so all buffered commands of its slot. It refused a conflicting command only behind a redirected plain write, so ioredis resent both to different nodes.

**Fix.** The redirect of a transaction with a write counts like that of a plain write.
Cost: the later of the two commands gets `UNAVAILABLE`.

**Test.** `TestWriteBehindARedirectedTransactionOvertakesNoRead` in `internal/server`.
