# `DBSIZE`, `KEYS` and `FLUSHALL` added up their waits for several shards

**Found by** an independent test of the router. With a failover on one shard and another silent, `DBSIZE` took 2.6 s, and redis-py sent its pipeline again, with an `INCR` for a healthy shard.

**Cause.** `visitRange` gave each later call a whole timeout, even if the earlier one had only waited. `RANDOMKEY` did the same for its second range.

**Fix.** Calls that follow each other obey the rule of a single request. Their waits and up to 0.9 s of work share one timeout. After more work, each call has the timeout less the waits, and at least 1 s.
A call's wait is the time before its last attempt, and what exceeds that attempt's reported work by 0.5 s. The finder's script now gets its error after 1.82 s. On four shards with 2 million keys, a `KEYS` of 4.5 s succeeds. On 120 shards, the first `DBSIZE` took 0.8 s and `FLUSHALL` 0.3 s.

One deadline for all calls would fail a long `KEYS`. So would counting only reported work, which omits up to 0.5 s of each call.

**Cost.** Two failovers in a row can fail a command that used to succeed late, as can commits of 1 s on two shards. A `FLUSHALL` then gets `UNKNOWNOUTCOME`. The first connection to each shard counts as a wait.

**What remains.** Up to 0.5 s in which a node pauses during a call count as work, so two such pauses and an outage can still exceed 2 s.

**Test.** `TestKeyspaceCommandsWaitForFailedShardsWithinOneTimeout`, `TestLaterCallOfACommandLosesTheWaitsAndShortWorkOfEarlierOnes` and `TestPriorWorkLetsARunningCallOutlastItsDeadline`.
