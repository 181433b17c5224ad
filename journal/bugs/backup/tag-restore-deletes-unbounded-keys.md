# `restore --tag` deleted any number of keys in one transaction

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** Over 2,000,000 present keys, it took a leader with 256 MiB to 520 MiB and blocked the tag for 65 s.

**Cause.** The limits counted only the keys of the backup.

**Fix.** The transaction is refused once it has found 250,000 keys, or more than the remaining memory allows. Cost: the operator first deletes those keys, or restores the slot.

**Test.** `TestTagRestoreCountsTheMemoryOfWrittenAndDeletedKeys`.
