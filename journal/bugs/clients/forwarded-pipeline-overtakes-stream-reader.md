# A forwarded pipeline overtook a blocked stream reader

**Found by** an independent test of the stock clients.

**How it showed.** With ioredis's `scaleReads`, a client in `XREAD BLOCK` or `XREADGROUP BLOCK` missed an entry that one pipeline added and then removed.

**Cause.** The leader looked only for blocked pops, only on declared keys, and before it took the locks.

**Fix.** After the group has run, and under its locks, the leader rolls it back if any client is blocked on a modified key. The commands then run one at a time.

**Test.** `TestForwardedPipelineOvertakesNoStreamReader` (removed in 95bd76b0).
