# `RedisCluster::exec()` returned a true value for a rollback on a pooled connection

**Found by** an independent test of [the earlier fix](phpredis-cluster-misses-rollback.md), on real processes.

**Cause.** phpredis has one pool of persistent connections for both classes. `RedisCluster` took one on which `Redis` had sent a pipeline, and so got the array of errors.

**Fix.** No connection gets that array any more: a rollback is one error and a disconnect. At first only the `ECHO` with which phpredis checks a pooled connection
ended the array, which left the bug with `redis.pconnect.echo_check_liveness` off.

**Cost.** After a rollback, a plain `Redis` that has sent a pipeline also throws without the error's text, and must connect again.

**Test.** `TestPHPRedisReportsFailedTransactionsAndUnknownOutcomes` in `test/clients`.
