# Repeating a handed-off migration deleted its keys on both shards

**Found by** an independent test of restored controllers.

**How it showed.** Both shards stopped between `Handoff` and `Activate`, and `recover-controllers` ran without them. The operator repeated the migration. After the shards returned, 600 of 1,600 acknowledged keys were gone.

**Cause.** The source failed the second migration and sent its `Discard`. The destination took any later epoch as proof that an earlier import was aborted, and deleted it. It then acknowledged the first `Activate`, because the slots had a later epoch, and the source purged its copy.

**Fix.** From cluster version 4, only a later `BeginImport` rolls back an import: its source owned the slot, which no shard does between `Handoff` and `Activate`. At every version, a repeated `Activate` of slots that the shard does not own needs a history that shows the import as complete, or that no longer reaches back to it.

**Test.** `TestRepeatedMigrationDoesNotDiscardAHandoff`, `TestExportFromTheDestinationDoesNotDiscardAHandoff` and `TestActivateOfADiscardedImportIsRejected`.
