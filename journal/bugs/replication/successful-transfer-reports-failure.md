# `shard transfer-leadership` failed although it had moved the leadership

**Found by** an independent check of recorded requests. The command exited with "the replica is not the leader" if a ping of the leader took over 75 ms.

**Cause.** The controller then repeats the call through a follower. Once the first call had deposed the leader, the second got `ErrNotLeader`, which is not retried.

**Fix.** `useLeader` turns that error into a retryable one that names the leader, where the repeated call succeeds without another transfer.

**Test.** `TestTransferOnADeposedLeaderIsRetryable` in `internal/node/controllerclient`.
