# The notice of a new leader made node-redis commit without its WATCH

**Found by** an independent test of the stock clients. With a paused leader, a purchase overwrote a deposit.

**Cause.** node-redis takes `SMIGRATED` for a migration, and sends the old node's queued commands to the destination that it names, `MULTI` and `EXEC` included.

**Fix.** The notice names its sender as the destination. That answers `MOVED`, which fails such a transaction and makes the client read the map. Without any notice, node-redis would never leave a paused leader. Cost: one more redirect, and node-redis may emit an `error` event.

**Test.** `TestLeaderNoticeKeepsTheWatchOfNodeRedis` in `test/clients`.
