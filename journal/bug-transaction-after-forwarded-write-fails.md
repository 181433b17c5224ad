# With ioredis's scaleReads, a transaction behind a write in a pipeline failed (partly fixed)

**Found by** an independent check of the clients. The pipeline `GET`, `INCR`, `MULTI`, `INCR`, `EXEC` always ended with `MOVED` and `EXECABORT`. It works in 0.3.0.

**Cause.** The follower forwarded the write and redirected the transaction. ioredis resends a transaction only if no write of its pipeline has succeeded.

**Fix.** The follower redirects a write that `MULTI` follows. If the commands before or after the transaction read and write one key, a redirect could reorder those, so it forwards them and the transaction. That needs cluster version 4.
A forwarded transaction would bypass a `WATCH` on its client's connection to the leader, so the leader declines it while any connection of ioredis watches a key.

**Test.** `TestWriteBeforeATransactionOfIoredisIsRedirected` and `TestTransactionBehindAForwardedWriteIsForwardedUnlessIoredisWatches` in `internal/server`.

**Still open.** A declined transaction fails unexecuted, as `transaction_in_mixed_pipeline_fails` in `test/knownbugs` shows. The leader cannot tell whose watch it is, and a watch may be in another slot than its transaction.
Redirecting the whole pipeline, as 0.3.0 did, lets a read overtake a write: the same bytes can be two pipelines, of which only the second has `MULTI`.
