# After a leader notice, a large transaction of node-redis was forwarded without its WATCH

**Found by** an independent check of [the earlier fix](leader-notice-drops-watch.md). With a paused leader, a transaction that began with a `SET` of 50 KB overwrote a deposit.

**Cause.** The announcer must redirect such a transaction. But `MULTI` arrived before the large command, so it took the client for phpredis and forwarded it.

**Fix.** No transaction of node-redis is forwarded, nor one of another client that takes leader notices, except redis-py.

**Test.** `TestTransactionOfAClientWithLeaderNoticesIsNotForwarded` (removed in 63e59472) in `internal/server`.
