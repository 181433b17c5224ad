# An import without an export kept the only copy of its slots unserved

**Found by** an independent check of the recovery fixes.

**Symptom.** One forced survivor had a partial import, and the source's survivor no record of that migration. Nobody served the slots again.

**Cause.** The repair waited for the import, which was discarded only if the source listed the migration as aborted.

**Fix.** After a forced recovery of either shard, an import is discarded unless its source lists the migration as active. This sends no
`Abort` to the source, which would raise the epoch of an outdated copy.

**Cost.** The leader of any destination asks the source for its ownership report every 2 s.

**Test.** `TestImportWithoutAnExportDoesNotBlockTheOnlyCopy`, and a mutant of `TestRecoverySimulationCatchesRemovedGuards`.
