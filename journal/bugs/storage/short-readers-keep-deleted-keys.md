# Overlapping replies of a few seconds kept the space of deleted keys

**Found by** an independent check of [the fix for slow readers](slow-reader-makes-compaction-fill-disk.md), which caused it.

**Symptom.** Each replica streamed overlapping replies of 3 s. 30 s after 280 MiB were deleted, at most 55 MiB were free again, and
a second load got `OOM` on disks of 800 MiB.

**Cause.** Any reader older than 1 s postponed the compaction of deleted keys, and there always was one.

**Fix.** Only a reader older than 10 s postpones it. The wait for the release of replaced tables still precedes each step. Beside a reader
older than 1 s, a step does not borrow the reserve.

**Cost.** A slow reader can keep the inputs of the steps that end in its first 10 s. Overlapping replies of over 10 s still
[postpone the compaction](overwrites-outlast-postponed-compaction.md) until the disk has been full for 10 s.

**Test.** `TestShortReadersDoNotPostponeTheCompactionOfDeletedKeys` and `TestCompactionOfDeletedKeysLeavesTheReserveBesideAReader`.
The reader in `TestCompactionOfGarbageLeavesSpaceThatOthersNeed` is now 10 s old.
