# An admitted migration to an idle shard rolled back for lack of disk space

**Found by** an independent check of the disk limits.

**Symptom.** A shard with 130 MiB on disks of 700 MiB, which is below the documented size, admitted 175 or 190 MiB at 10 MB/s. With no client writing, the migration rolled back in 5 of 5 runs.

**Cause.** The first checkpoint of the import also wrote 19 MB of earlier dirty records, which counted as
[overwrites beside the import](../storage/overwrites-outlast-postponed-compaction.md). Once the import had used most of its spare space, they started a compaction of 100 MB, which took the rest.

**Fix.** The dirty bytes at the start of an import do not count. The admission has already subtracted them. The reproduction then passed twice, and once with a slot between two occupied ones.

**Test.** `TestCheckpointOfEarlierWritesStartsNoCompactionBesideAnImport` failed before.
