# A shard that was emptied while it exported slots never served them again

**Found by** an independent check of the fix in `journal/bugs/recovery/recovered-shard-owns-wrong-slots.md`.

**Symptom.** After the recovery, the moving slots were redirected to the shard itself for good.

**Cause.** The controllers repeated the export, which failed but raised the epoch of the slots above that of the map. The repair then
skipped them.

**Fix.** Taking a slot no longer depends on the shard's own epoch. The other shards' confirmation already excludes a later handoff.

**Test.** `TestShardThatIsEmptiedDuringAMigrationLeavesNoSlotUnserved`.
