# `RedisCluster::exec()` of phpredis returned a true value for a rollback

**Found by** an independent test of the client libraries. Release 0.4.0 made it throw.

**Cause.** A connection that may be phpredis got a rollback as an array of errors, [so that the class `Redis` does not wait](phpredis-hangs-after-exec-error.md).
`RedisCluster` turns each error into `false`, and `[false, false]` is true in PHP.

**Fix.** Such a connection gets one error and is closed, on a node and on a router, since both classes run on both and send the same bytes.
A connection that had sent a pipeline kept the array [until a later fix](pooled-phpredis-cluster-misses-rollback.md). The special case for `MSET` is gone.

**Cost.** After a rollback, a plain `Redis` without an earlier pipeline throws without the error's text and must connect again. So must any other client that sends no `HELLO`, name or pipeline.

**Test.** `TestPHPRedisWaitsForNothingAfterAnErrorOfExec` in `internal/server`, and `TestPHPRedisReportsFailedTransactionsAndUnknownOutcomes` in `test/clients`.
