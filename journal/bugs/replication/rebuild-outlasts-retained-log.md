# A paced rebuild outlasted the leader's retained log, and never ended (partly fixed)

**Found by** a reading of the code, and then shown on real processes.

**Symptom.** A shard had 745 MB on disks of 2.2 GB, took 50 MiB/s of writes and missed its latency objective. An emptied follower received four
snapshots of 22 s in 100 s, and never voted.

**Cause.** The pacing held the transfer to 32 MiB/s, without regard to the log that the leader can keep meanwhile.

**Fix.** The rate has a minimum at which the transfer ends when that log has half its limit. The same rebuild took one snapshot of 6 s.

**Cost.** Such a rebuild ignores `--latency-objective`.

**Still open.** A rebuild repeats if even an unpaced transfer is too slow. Throttling the writes was rejected by reasoning: one
slow replica, or a nearly full leader, would then stall a shard that serves. No other fix was built: the entries would have to be stored on the recipient during
the transfer, or a second snapshot would have to reuse the tables of the first. The known bug `rebuild_outlasts_retained_log` installed four snapshots of 6.6 s without a vote,
on a link that carries the writes.

**Test.** `TestRebuildExceedsItsAssignedRateBeforeTheLogIsDiscarded` and `TestRebuildKeepsItsAssignedRateWhileTheLogSuffices`.
