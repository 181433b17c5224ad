# An admitted migration to an idle shard rolls back for lack of disk space (open)

**Found by** an independent check of the disk limits.

**Symptom.** A shard with 130 MiB on disks of 700 MiB, which is below the documented size, admitted 175 or 190 MiB at 10 MB/s. With no client writing, the migration rolled back in 5 of 5 runs.
On disks of 1,200 MiB it completed.

**Cause.** Not established. In several runs, disk use rose by 80 to 100 MiB in the last 2 s, which suggests a compaction.

**Tried.** No fix was attempted.

**Test.** The known bug `admitted_migration_rolls_back`.
