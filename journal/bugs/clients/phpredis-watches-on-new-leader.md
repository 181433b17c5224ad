# With reads from followers, phpredis committed without its WATCH after an earlier handover (partly fixed)

**Found by** an independent test of applications. 6 to 11 of 16 purchases overwrote a deposit.

**Cause.** After a read, phpredis 5.3.7 sends `WATCH` to a follower of its map. The new leader accepted it. The transaction went to the former leader, which forwarded it without a watch.
With Valkey, the same program loses the deposit without any fault.

**Fix.** A node runs no forwarded transaction that writes a slot which is watched there by a `READONLY` connection that may be phpredis. The former leader answers `MOVED`, and phpredis throws.
Cost: meanwhile, other clients' transactions on that slot are redirected too.

**Open.** After a second handover between `WATCH` and `EXEC`, 7 of 16 purchases overwrote a deposit. Two changes prevented that, and were not kept:

- The leader refused `WATCH` on such a connection. But it stays `READONLY` when its map is right, so any unnamed client that sends `READONLY` to a leader could never watch.
- The leader redirected the first such `WATCH` to itself. phpredis then reads the map, which drops its watches on other shards. With `FAILOVER_DISTRIBUTE`, a watch on two shards and one handover,
  60 of 60 purchases overwrote a deposit, against 43 of 60 [without the change](../transactions/clients-drop-watch-by-themselves.md).

**Test.** `TestForwardedTransactionBypassesNoWatchOfPHPRedisOnTheLeader` (removed in 95bd76b0) in `internal/server`. `phpredis_loses_watch_between_handovers` in `test/knownbugs` shows the open case, and `phpredis_follower_watch_lost_at_cutover` the same with a cutover, which an independent check of the fix found.

**Later.** A [required watch](../../catalog.md) prevents the remaining lost update, and `TestRequiredWatchPreventsLostUpdates` runs the script with one.
