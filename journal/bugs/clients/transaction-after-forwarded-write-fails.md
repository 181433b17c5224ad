# With ioredis's scaleReads, a transaction behind a write in a pipeline failed (partly fixed)

**Found by** an independent check of the clients. The pipeline `GET`, `INCR`, `MULTI`, `INCR`, `EXEC` always ended with `MOVED` and `EXECABORT`. It works in 0.3.0.

**Cause.** The follower forwarded the write and redirected the transaction. ioredis resends a transaction only if no write of its pipeline has succeeded.

**Fix.** The follower redirects a write that `MULTI` follows. Forwarding the transaction also passed the check, but was dropped: it would bypass a `WATCH` on the leader.
The transaction still fails, unexecuted, if the commands outside it read and write one key, because a redirect could reorder those.
A later attempt forwarded it unless ioredis watched a key on the leader, and all tried pipelines passed. It was undone, because an independent check lost a deposit under a watch on a former leader.

**Test.** `TestWriteBeforeATransactionOfIoredisIsRedirected` in `internal/server`. `transaction_in_mixed_pipeline_fails` in `test/knownbugs` shows the remainder.
