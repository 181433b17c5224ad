# After forced recoveries of both shards of a migration, the repair deleted the only copy of the keys

**Found by** an independent check of the fix in `journal/bugs/recovery/recovered-shard-owns-wrong-slots.md`, which had caused it.

**Symptom.** One machine was down during a migration, the other two were lost, and both shards were forced on it. The source deleted the
moved keys, and the destination took the slots empty.

**Cause.** The first version deleted a slot on the evidence of the map alone.

**Fix.** A slot is deleted only once another leader owns it. That alone left both shards waiting for each other. If all other leaders deny
holding the slot, the source now keeps it at an epoch 1,000,000 above the controllers', which makes them rebuild the map and cancels an
active plan.

One of ten runs of the test then failed, because both shards chose the same epoch and only one rebuild followed. A shard now repeats the
step until the controllers list its slots.

**Test.** `TestSourceKeepsItsKeysIfBothSurvivorsMissedTheMigration`.
