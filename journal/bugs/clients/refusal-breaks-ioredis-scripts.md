# After one refused transaction, ioredis got NOSCRIPT for good

**Found by** an independent check of [the fix for rollbacks](rollback-breaks-ioredis-scripts.md). All 20 retries after an overload failed.

**Cause.** ioredis sends a script once on each connection, and a transaction that does not run loads none.

**Fix.** The connection keeps such scripts, and queues a later `EVALSHA` as `EVAL`. Loading them at once would need the write that was just refused.

**Test.** `TestScriptOfAnUnexecutedTransactionOfIoredisStaysUsable` in `internal/server`.
