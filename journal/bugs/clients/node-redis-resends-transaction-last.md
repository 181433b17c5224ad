# node-redis resends a redirected transaction after the write that followed it (open)

**Found by** an independent check of the client fixes. At each handover or cutover, an unawaited transaction and a later `SET` both succeeded, and the transaction's value stayed. Valkey gives the same result.

**Cause.** Both get `MOVED`. In the client, the rejection of a transaction passes through more promises than that of a command, so it is resent last.

[The guard of an ended watch](relocated-exec-ends-another-watch.md) adds an occasion: an `unwatch()` within 30 s of another shard's failover causes one such `MOVED` on its slot, at any later time.
That also reorders transactions of one tick among themselves. The guard stays, because it prevents a lost write.

**Fix.** None was tried for this bug. Forwarding the commands of node-redis instead of redirecting them [failed for another](node-redis-fails-commands-at-handover.md).

**Test.** `node_redis_resends_transaction_last` and `unwatch_after_notice_reorders_transaction` in `test/knownbugs`.
