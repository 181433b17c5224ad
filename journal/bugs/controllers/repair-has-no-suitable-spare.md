# A repair waited forever beside an unused spare

**Found by** an independent test of the operator's tools.

**Symptom.** After the default balancing and the death of one of five machines, a shard kept two replicas. The last spare was on a machine that already had one.

**Cause.** Each repair took its best spare without regard to the others, and no move freed a suitable one.

**Fix.** A healthy replica of another shard moves to the unsuitable spare, and the repair takes its node. Unlike a matching of shards to spares, this also works for repairs that are due at different times.

**Cost.** One more transfer for such a repair. Chains of several exchanges are not planned.

**Test.** `TestRepairGetsTheNodeOfAReplicaThatTheOnlySpareSuits`.
