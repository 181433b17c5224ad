# One flipped bit in a former leader's log made it acknowledge entries that it had never stored

**Found by** an independent test of disk faults on real processes.

**Symptom.** A leader started a new log segment among uncommitted entries and was killed, and one bit of the previous segment flipped. After
its return, the next leader acknowledged a write that only its own disk held, and that write was lost. If the damaged replica won the
election instead, the shard served nothing.

**Cause.** The log restarts after a damaged segment, so its base can be an uncommitted entry. A log-only replica took that base for its
applied and commit index, and Raft answers each earlier append with the commit index.

**Fix.** A log whose base lies beyond both the store and the stored commit index is set aside, and the replica rejoins. The controllers
share this code. That check alone would also discard intact logs, because the stored commit index trails by a batch, for good in an idle
shard. So truncation now stops at the stored commit index, and the truncation after an import first stores it, at the cost of one sync.

**Test.** `TestSimulationWithLogDamage` drops a prefix of a log; 2 of its first 100 schedules failed before the fix, as did
`TestLogWithAnUncommittedBaseIsDiscarded`. `TestDiscardedIdleLogSurvivesTheLossOfTheStateMachine` covers the intact log.
