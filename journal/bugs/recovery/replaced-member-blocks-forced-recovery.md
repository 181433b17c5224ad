# A replaced member blocked a forced recovery

**Found by** an independent test on real processes. A dead controller was replaced and later returned with its directory. Then two of the current three lost theirs.

**Symptom.** `force-recovery` called the survivor and the retired controller a quorum of intact voters. No election could follow.

**Cause.** The check counted the voters of every reported membership, including the outdated one of the retired controller. Shards use the same check.

**Fix.** It skips a membership whose successor any report has.

**Test.** The case "replaced peer" of `TestForcedRecoveryIsRefusedWhileAnIntactQuorumAnswers`.
