# Under steady writes, a learner over 100 ms from its leader was never promoted

**Found by** an independent test of client histories under faults.

**Symptom.** A replica with a round trip of 130 ms returned with an empty disk under 100 writes/s. It stayed a learner, so one more failure stopped the shard.

**Cause.** A promotion required the commit index of one tick ago. The near voters commit without the learner, so its acknowledgement was always older.

**Fix.** Membership changes accept a lag of five ticks, which is below the timeout for a silent quorum. A transfer of leadership still requires one.

**Test.** `TestLearnerWithAConstantLagIsPromotedUnderSteadyWrites` failed before.
