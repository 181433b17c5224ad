# A removed destination discarded an import that had been handed off

**Found by** a search for other rollbacks without the source's proof.

**How it showed.** Controllers that had lost a migration allowed `shard remove` of its destination between `Handoff` and `Activate`. The destination rolled the import back, and no shard could serve the slots again.

**Cause.** The destination accepted the controllers' statement that the migration had ended.

**Fix.** It first asks a source that still exists to abort, and keeps the import if that has handed off.

**Test.** `TestRemovedDestinationKeepsAnImportThatWasHandedOff`.
