# The log that a migration retained filled the source's disks

**Found by** an independent test of migrations.

**How it showed.** During a slow migration of one slot, clients overwrote 5 MB in another. The source then refused the writes of all slots with `OOM` until the migration was cancelled.

**Cause.** The only limit of the retained log was a fixed 8 GiB.

**Fix.** Once an export retains 8 MiB, its leader polls the spare space of all replicas, and rolls back when the retained log has used up that of one. A replica that would lack space without this log does not count, or a full shard could never be drained.

**Test.** `TestExportRollsBackBeforeItsLogFillsTheSource`.
