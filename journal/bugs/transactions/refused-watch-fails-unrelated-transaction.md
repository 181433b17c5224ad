# A refused WATCH failed the pooled connection's next transaction on a healthy shard

**Found by** an independent test of clients. After `WATCH` had got `UNAVAILABLE`, redis-py's next transaction for another player raised `WatchError`.

**Cause.** [Each failed `WATCH` makes `EXEC` conflict](refused-watch-leaves-exec-valid.md). redis-py and go-redis raise the error, send no `UNWATCH`, and reuse the connection.

**Fix.** For these libraries, a router drops a first `WATCH` that was refused when a `WATCH` or transaction of another slot follows. That watch cannot protect it, because both together get `CROSSSLOT`.

**What cannot be had.** The next transaction on the *same* slot still conflicts once. An application that catches the error and continues sends the same bytes, and would commit unwatched.

**Cost.** None.

**Test.** `TestRefusedWatchOfAPooledConnectionFailsOnlyATransactionOfItsSlot`.
The expected failure `failed_watch_fails_next_transaction` has a `WATCH` that is rejected with `CROSSSLOT`, which fails a transaction of any slot.
That case could be treated alike, by keeping the slots of the rejected keys. It was left, because the manual promises `EXECABORT` there, and the risk is higher than after a refusal:
`CROSSSLOT` is permanent, so a program from a single server that catches it would commit without a watch every time, and not only during an outage. Today it fails at its first run.
