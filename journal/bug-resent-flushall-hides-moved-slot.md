# A resent `FLUSHALL` succeeds although a moved slot keeps its keys

**Found by** an independent check of [the report of missed slots](bug-flushall-misses-slot-between-calls.md).

**Symptom.** The destination was flushed, a slot moved to it, and the reply to the source's `FLUSHALL` was lost. The client sent it again and got `OK`,
and the keys remained. A second client that flushes at the same time has the same effect.

**Cause.** The source looks for slots that it has lost since its previous flush, even if that flush has missed slots. So only one call reports them.

**Fix.** Only a flush that has missed no slot ends the interval. The source thus reports a slot until its owner has flushed it, for at most 5 minutes.
That time is kept in memory, so a new leader checks the whole 5 minutes.

**Cost.** A client that always starts with the source and stops at the first error fails for those minutes, instead of once. Its repeated call cannot be told from a resent one.
The error names the order that succeeds.

**Test.** `TestFlushAllReportsASlotThatMovedBetweenTheCallsToTwoShards`, which expected `OK` for the second call.
`TestFlushAllCoversExactlyTheOwnedSlotsInEveryPhase` now flushes both shards after each expected error.
