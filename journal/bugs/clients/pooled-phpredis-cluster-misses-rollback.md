# `RedisCluster::exec()` returned a true value for a rollback on a pooled connection

**Found by** an independent test of [the earlier fix](phpredis-cluster-misses-rollback.md), on real processes.

**Cause.** phpredis has one pool of persistent connections for both classes. `RedisCluster` took one on which `Redis` had sent a pipeline, and so got the array of errors.

**Fix.** The `ECHO` with which phpredis checks a pooled connection makes it count as one without a pipeline. With `redis.pconnect.echo_check_liveness` off, a server cannot see the change of class.

**Test.** `TestPHPRedisReportsFailedTransactionsAndUnknownOutcomes` in `test/clients`.
