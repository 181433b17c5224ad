# An upgrade deleted writes of a shard that release 0.3.0 had forced

**Found by** an independent test of recoveries. The repair of ownership had caused it.

**Symptom.** Under 0.3.0, a forced survivor served a slot beside its new owner. After the upgrade it deleted that slot, with all writes
since the recovery.

**Cause.** The repair assumes that an older copy has not been served since the recovery, which only release 0.4.0 ensures.

**Fix.** It runs only in generations from 65,536 on. Earlier releases count from 1, and 0.4.0 never chooses a lower one. The first bound was 4,
which still deleted the writes of a shard that 0.3.0 had forced four times. Both copies stay as they are, and `verify` keeps reporting them: no
rule can merge two histories.

**Test.** `TestUpgradeDeletesNoWriteOfAShardThatRelease030HasForced` and `TestOnlyATimedGenerationRepairsOwnership`.
The expected failure of what remains is `slot_keeps_two_owners_from_0_3`.
