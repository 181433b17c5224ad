# The compaction of garbage rolled back a migration that fitted

**Found by** an independent check of [the compaction of overwritten values](../storage/overwritten-values-fill-disk.md), which caused it.

**Symptom.** A migration of 116 MB into 189 MB of spare space failed for lack of space in four runs of five, without any overwrite.

**Cause.** Imported tables counted as garbage pressure and started a rewrite of the store. Its copies took the import's space, and the
staging directory keeps imported tables after the store has replaced them.

**Fix.** No replica merges overwritten values while its shard has an import. Afterwards, tables with another hard link postpone it
on a disk with little spare space. A restore needed no change of its own: it links no tables, and waits for a full disk.

**Cost.** [Overwrites during an import](../storage/overwrites-outlast-postponed-compaction.md) take space as they did in 0.3.0.

**Test.** `TestCompactionOfGarbageLeavesSpaceThatOthersNeed` and `TestHardLinkedTablesPostponeCompaction`.
