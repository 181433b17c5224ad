# An upgrade deleted writes of a shard that release 0.3.0 had forced (partly fixed)

**Found by** an independent test of recoveries. The repair of ownership had caused it.

**Symptom.** Under 0.3.0, a forced survivor served a slot beside its new owner. After the upgrade it deleted that slot, with all writes
since the recovery.

**Cause.** The repair assumes that an older copy has not been served since the recovery, which only release 0.4.0 ensures.

**Fix.** It runs only in generations from 4 on. Earlier releases count from 1, and 0.4.0 never chooses a lower one. A shard that an earlier
release has forced four times is therefore still repaired. Otherwise both copies stay as they are, and `verify` keeps reporting them: no
rule can merge two histories.

**Test.** `TestUpgradeDeletesNoWriteOfAShardThatRelease030HasForced`.

**Still open.** The known bug `upgrade_deletes_writes_after_four_recoveries` shows the deletion after four forced recoveries under 0.3.0. No fix was tried.
