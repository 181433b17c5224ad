# The manual promised that WATCH protects the transactions of ioredis and redis-py

**Found by** an independent test of the stock clients. After a planned stop of a leader, both committed on a new connection and overwrote a deposit.

**Cause.** Both reconnect silently, and choose the node of `EXEC` by their current map. The node that gets the transaction sees an ordinary `MULTI`, so no server can prevent it.

**Fix.** None is possible in the server: both clients do the same with Valkey 9.1. The manual now says to use a script with them.

**Test.** `TestIoredisAndRedisPyDropWatchAfterADisconnectFromValkey` in `test/clients` shows the remainder. `TestNoReplyMakesAClientDropItsWatch` runs them and phpredis through an overload, a handover, the restart of a follower and a migration.
