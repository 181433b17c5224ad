# A paced rebuild outlasted the leader's retained log, and never ended

**Found by** a reading of the code, and then shown on real processes.

**Symptom.** A shard had 745 MB on disks of 2.2 GB, took 50 MiB/s of writes and missed its latency objective. An emptied follower received four
snapshots of 22 s in 100 s, and never voted.

**Cause.** The pacing held the transfer to 32 MiB/s, without regard to the log that the leader can keep meanwhile.

**Fix.** The rate has a minimum at which the transfer ends when that log has half its limit. The same rebuild took one snapshot of 6 s.

**Cost.** Such a rebuild ignores `--latency-objective`.

**Second fix.** A rebuild still repeated if even an unpaced transfer was too slow: 120 MiB on a link of 20 MiB/s beside 14 MiB/s of writes took four snapshots without a vote.
The leader now spools its oldest entries on the recipient. That rebuild took one snapshot of 19.2 to 19.7 s in three runs, which is the remaining bandwidth.

The first version started to spool at half the log's limit, and failed three of four transfers: the paused tables' sockets kept the link busy for over 2 s. It now starts earlier if the log is small.
Throttling the writes was rejected by reasoning, because one slow replica would then stall a shard that serves.

**Third fix.** The spreading of leaders moved a leader that was rebuilding an emptied replica, because it skipped only shards with a replacement. It now leaves a leader that has an active learner,
unless its machine is degraded. A learner that never catches up therefore keeps that leader where it is. A test of that fix found that a replica which has lost only its store stays a voter, so leaders now report such replicas, and they count too.

**Limits.** The writes during the transfer must fit into half of the recipient's free space. Applying them to the parts that have arrived would remove that limit, and was not built.
Any other change of the leader restarted the transfer: 120 MiB took 184 MiB after a change at its middle. Since the former leader [completes its snapshot](../../returning-replicas.md), it takes 121 MiB.
The next leader has other tables at another index. Keeping the received parts would need a snapshot whose parts have different indexes, with a log that the next leader has not retained for it. That is a new protocol, and was not built.

**Test.** `TestRebuildExceedsItsAssignedRateBeforeTheLogIsDiscarded`, `TestRebuildKeepsItsAssignedRateWhileTheLogSuffices`, `TestOneSnapshotSufficesWhileWritesExceedTheRetainedLog`, `TestLeaderThatRebuildsALearnerStaysUnlessItsMachineIsOverloaded`
and `TestRebuildFinishesWhileWritesExceedTheRetainedLog`.
