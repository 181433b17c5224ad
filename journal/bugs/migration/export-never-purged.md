# An export whose destination had been removed was never purged

**Found by** an independent test of shard removal.

**How it showed.** The source lost its leader between the report of a migration and `Purge`, and the destination was drained and removed meanwhile. `verify` then failed for good, and the source could not be retired.

**Cause.** The new leader repeated `Activate`, which no shard could answer.

**Fix.** If the destination is removed and every slot has an owner of a later epoch, the destination must have activated, so the source purges.

**Test.** `TestExportIsPurgedAfterItsDestinationIsRemoved`.
