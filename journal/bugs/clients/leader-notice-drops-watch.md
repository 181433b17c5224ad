# The notice of a new leader made node-redis commit without its WATCH

**Found by** an independent test of the stock clients. With a paused leader, a purchase overwrote a deposit.

**Cause.** node-redis takes `SMIGRATED` for a migration, and sends the commands that are queued on the old node's own client to the last destination that it names, `MULTI` and `EXEC` included.

**Fix.** The notice names its sender as a last destination, for a slot that it owns anyway. The sender answers such a transaction with `MOVED`, which fails it.
Naming only the sender failed: in 2 of 48 runs the client hung. A trace of another such run showed a relocated command, after whose `MOVED` node-redis asks the paused node for the map. An independent check also found that its `SCAN` then omitted the shard. Without any notice it would never leave a paused leader.

**Test.** `TestLeaderNoticeKeepsTheWatchOfNodeRedis` (removed in 63e59472) in `test/clients`.
