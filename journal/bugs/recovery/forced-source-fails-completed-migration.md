# A forced source rolled back a migration that had completed

**Found by** an independent test of recoveries; release 0.3.0 has it too.

**Symptom.** The controllers had not heard of the success. Their map named the source for good, and if the destination was stopped meanwhile,
both shards acknowledged writes to the slot.

**Cause.** The survivor aborted its live export and served on. When it later released the slot, nothing corrected the map.

**Fix.** The first entry of a forced survivor suspends the slots of its live exports and of the controllers' active migrations, until the
repair has asked the other shards. A leader that twice in a row finds the controllers' list wrong asks them to rebuild it. A source reports
the epoch before an aborted export, so that a destination which has activated it wins that rebuild.

**Test.** `TestForcedSourceSuspendsTheSlotsOfAnUnreportedMigration` and `TestSimulationWithForcedRecoveries`.
