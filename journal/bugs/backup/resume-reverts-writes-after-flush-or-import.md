# A resumed restore of tags deleted the writes after a flush or a live import

**Found by** reading the fix for [a later restore of slots](resume-reverts-later-restore-of-slots.md).

**How it showed.** `restore --tags-file` was interrupted, and the cluster was flushed and written again. `--resume` restored its finished tags a second time, and replaced imported ones.

**Cause.** `FLUSHALL` deleted the records that name the last restore of each tag and the time of a slot's restore. A live import recorded no time.

**Fix.** A flush keeps both records, and an import's fence records its time as a restore does. A tag that the first run has not reached is still restored after a flush, as after any other write of a client.

**Cost.** Those records, about 20 bytes for each restored tag or slot, outlive `FLUSHALL`. An import is recognized from cluster version 6.

**Test.** `TestResumedRestoreOfTagsKeepsTheWritesAfterAFlushOrImport` in `test/archive`.
