# The log that a migration retained filled the source's disks

**Found by** an independent test of migrations.

**How it showed.** During a slow migration of one slot, clients overwrote 5 MB in another. The source then refused the writes of all slots with `OOM` until the migration was cancelled.

**Cause.** The only limit of the retained log was a fixed 8 GiB.

**Fix.** Once an export retains 8 MiB, its leader polls the spare space of all replicas, and rolls back when the retained log has used up that of one. A replica that would have less space without this log than the export frees does not count. The first version exempted only one without any space, and an independent test could then not drain a nearly full shard under 4 MB/s of writes. Disks of the documented size are never exempt.

**Test.** `TestExportRollsBackBeforeItsLogFillsTheSource` and `TestExportThatRelievesANearlyFullSourceOutlastsItsLog`. The expected failure `migration_fills_nearly_full_source` shows what remains.
