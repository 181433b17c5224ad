# A shard that had ever been forced never rolled back a migration to a stopped destination

**Found by** an independent test of recoveries.

**Symptom.** The migration stayed in `connecting`, and `slotkv migrate` waited without limit.

**Cause.** Since `journal/bugs/recovery/export-resumes-after-forced-recovery.md`, such a source begins no export before the destination has answered, and only
a running export had a timeout.

**Fix.** It aborts the migration once that is older than the stall timeout and the destination is still silent.

**Test.** `TestRecoveredSourceRollsBackAMigrationToAStoppedDestination`.
