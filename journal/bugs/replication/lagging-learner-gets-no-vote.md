# A rebuilt replica that always lagged by over 0.5 s got no vote

**Found by** a review of the fix for a learner with a round trip of 130 ms, and then shown on real processes.

**Symptom.** A replica with a round trip of 700 ms returned with an empty disk under 100 writes/s. After 45 s it had no vote, and a kill of the leader stopped the shard.

**Cause.** A promotion had a fixed limit for the lag.

**Fix.** The leader times rounds, in each of which the learner stores and applies what was committed at its start. Once a round is no shorter than its predecessor,
waiting is useless, and the learner is promoted if the members without lag are a quorum afterwards. A silent voter that it replaces is removed first, because
commits would wait for the learner while four members vote. The same run then survived the kill.

Such a learner does not replace a voter that still answers. The group has its three votes then, and would only get worse.

**Test.** `TestLearnerWithALargeConstantLagIsPromoted` and `TestLaggingLearnerReplacesOnlyASilentVoter` failed before.
