# A slot had no owner after old controllers and a forced destination had both missed its migration

**Found by** an independent check of the fix in `journal/bugs/migration/returned-slot-served-from-old-copy.md`, which had caused it.

**Symptom.** No shard served the slot, and `slotkv status` reported nothing.

**Cause.** Only the shard that the controllers list takes a slot without a copy. They listed the source, which runs no repair.

**Fix.** A rebuild gives a slot that no leader owns to the destination of its last successful migration, if that shard has been forced.

**Test.** `TestOldControllersAssignTheSlotsThatAForcedDestinationHasLost`.
