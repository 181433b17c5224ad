# phpredis waited for its read timeout after an error reply to EXEC

**Cause.** `Redis::exec` of 5.3 takes any first line for an array header, and then reads one reply for each queued command. Valkey sends an array after a runtime error, but a rollback was one error.

**Fix.** A connection that may be phpredis gets the rollback's error once for each command. After a refusal or an unknown outcome it gets one error, and the connection closes.
An array would be wrong there: `RedisCluster`, which sends the same bytes, would return `false` for each command instead of throwing. Null would look like a conflict, and cause a retry.
After `CROSSSLOT`, `MOVED` and a command that was not queued, the replies equal Valkey's, so only a declared phpredis is disconnected.

**Faults of the array.** An independent test found two. An error for `MSET` is a fatal error in `RedisCluster`, so such a rollback gets one error and a disconnect.
An error above 4 KiB made each later command return the reply of its predecessor, so it is truncated.
A disconnect after every rollback was tried: a plain `Redis` lost the error's text, and most objects of both classes failed their next command.

**Test.** `TestPHPRedisWaitsForNothingAfterAnErrorOfExec` in `internal/server`, and `TestPHPRedisReportsFailedTransactionsAndUnknownOutcomes` in `test/clients`. Version 6 is untested.
