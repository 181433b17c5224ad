# The cluster objects of ioredis, redis-py and phpredis drop a WATCH by themselves (open)

**Found by** an independent test of the stock clients. After a planned stop of a leader, both committed on a new connection and overwrote a deposit.

**Cause.** Both reconnect silently, and choose the node of `EXEC` by their current map. The node that gets the transaction sees an ordinary `MULTI`, so no server can prevent it.

**Fix.** None is possible in the server: both clients do the same with Valkey 9.1. So does phpredis when a follower redirects its read, which [is now rarer](../clients/follower-redirect-drops-watch.md).
The scripts `watch_lost_after_leader_stop` and `watch_lost_after_follower_redirect` in `test/knownbugs` also fail against a Valkey Cluster of nine nodes, the first after an added wait for the failover.
[A stopping node waits for watches](planned-stop-closes-watching-connections.md), and the manual gives each client a form that holds one connection.

**Test.** `TestIoredisAndRedisPyDropWatchAfterADisconnectFromValkey` in `test/clients` shows the remainder. `TestNoReplyMakesAClientDropItsWatch` runs them and phpredis through an overload, a handover, the restart of a follower and a migration.
`TestRecommendedFormsKeepWatchUnderContinuousFaults` runs the manual's forms through repeated migrations, handovers, overloads, stops and kills.

**Later.** A [required watch](../../catalog.md) prevents the remaining lost update, and `TestRequiredWatchPreventsLostUpdates` runs the script with one.
