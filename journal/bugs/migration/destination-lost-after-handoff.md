# Slots stayed unserved if their destination lost its majority in a cutover

**Found by** an independent check of the recovery fixes; release 0.3.0 has it too.

**Symptom.** After `force-recovery` of the destination, the migration stayed in `failover-granted`, and both shards redirected to each other.

**Cause.** The survivor rejected every `Activate`, and nothing else ended a handoff.

**Fix.** From cluster version 4 on, such a rejection also fences the import and says so. The source's data then counts as a copy in the repair
of ownership. If it is the newest, the source takes the slots back with all their keys, and the migration fails.

A survivor that still owned an older copy accepted the `Activate`, and the source then deleted the newer one. It now rejects it too.

**Cost.** The controllers rebuild their map, which cancels the active plan.

**Test.** `TestSourceKeepsSlotsWhoseDestinationIsLostAfterTheHandoff`, and three mutants of `TestRecoverySimulationCatchesRemovedGuards`.
