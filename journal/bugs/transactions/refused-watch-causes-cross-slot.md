# After a refused WATCH, a pooled connection's next transaction got CROSSSLOT

**Found by** an independent test of clients. redis-py sends no `UNWATCH` after a failed `WATCH`, so one shard's outage failed a transaction on another, with an error that nobody retries.

**Cause.** The failed watch still bound its slot on the router.

**Fix.** Failed watches bind no slot, and `EXEC` returns null, as on a node. Dropping the state for such libraries was rejected: an application that catches the error and goes on would commit unwatched.

**Cost.** None. A next transaction that has no retry loop still sees one conflict.

**Test.** `TestRefusedWatchMakesATransactionOfAnotherSlotConflict`.
