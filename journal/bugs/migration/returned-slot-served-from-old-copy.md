# A survivor served its old copy of a slot that had left and returned

**Found by** an independent check of the recovery fixes.

**Symptom.** A slot moved from shard 0 to 1 and back, and both were forced. Shard 0 served its old copy, shard 1 kept the newer one, and
`verify` failed for good.

**Cause.** The repair compared only the owner in the map, not its epoch.

**Fix.** Three earlier changes to the repair had each caused a loss, so its decisions moved into one function without I/O,
`State.PlanRepair`, which the migration protocol's simulation runs. It ranks all complete copies of a slot. The newest becomes the owner, and
only then are the others deleted. A slot whose epoch in the map is above the own one is neither served nor exported until that decision.

The simulation resets random shards to an earlier or empty state, twice in each schedule, and checks every write against the newest
surviving copy. The old repair could not run in it, so mutants that remove each rule stand for the old behavior. It found five faults of the
first version of this work: a revoked handoff was never reported, two copies of one epoch waited for each other, two kinds of wrong owner stayed in the controllers' map, and an export
that raced with a repeated `Activate` made an old copy the newest.

**Cost.** Such a slot is unavailable until the controllers and the leaders of all shards have answered.

**Test.** `TestNewerCopyOfASlotThatHasReturnedIsKept`, `TestSimulationWithForcedRecoveries` and `TestRecoverySimulationCatchesRemovedGuards`.
