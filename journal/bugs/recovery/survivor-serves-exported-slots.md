# A forced survivor served exported slots until their repair, which then made it panic

**Found by** an independent check of the fix in `journal/bugs/recovery/recovered-shard-owns-wrong-slots.md`.

**Symptom.** For about 120 ms, or until all replicas were back in a shard below cluster version 4, the survivor answered for slots of
another shard. With a writer on them, it panicked.

**Cause.** The leader served before the repair, and the repair removed the slots without holding their writes.

**Fix.** The leader holds those slots before its first command, or as soon as its map shows the export, and the repair waits for their
writes. Script loads on that shard wait meanwhile, as in a cutover.

**Test.** `TestSurvivorThatMissedMigrationsAdoptsTheCurrentSlots` now writes to such a slot throughout.
