# With reads from followers, phpredis committed without its WATCH after an earlier handover

**Found by** an independent test of applications. 6 to 11 of 16 purchases overwrote a deposit.

**Cause.** After a read, phpredis 5.3.7 sends `WATCH` to a follower of its map. The new leader accepted it. The transaction went to the former leader, which forwarded it without a watch.
With Valkey, the same program loses the deposit without any fault.

**Fix.** A node runs no forwarded transaction that writes a slot which is watched there by a `READONLY` connection that may be phpredis. The former leader answers `MOVED`, and phpredis throws.
Cost: meanwhile, other clients' transactions on that slot are redirected too. A further change of leader between `WATCH` and `EXEC` can still bypass the watch.

**Test.** `TestForwardedTransactionBypassesNoWatchOfPHPRedisOnTheLeader` in `internal/server`.
