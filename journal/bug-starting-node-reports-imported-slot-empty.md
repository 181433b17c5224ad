# A starting node reports a slot as empty that moved to its shard while it was stopped (open)

**Found by** an independent check of [the fix for a shard's older slots](bug-starting-node-reports-empty-slot.md).

**Symptom.** A follower of the destination was stopped during a migration. While it started, `CLUSTER COUNTKEYSINSLOT` answered 0 for the moved slot, which had a key.

**Cause.** The reply is empty if the slot map names another shard, and the node's stored map predates the migration.

**Tried.** No fix was attempted.

**Test.** The known bug `starting_node_reports_imported_slot_empty`.
