# A migration to a new shard left a gap

**Found by** an independent test of the archive on real processes.

**How it showed.** After `shard add` and `migrate`, the moved slots were not restorable until the new shard's base, and no gap was counted.

**Cause.** `Activate` could bring the archive's target before the shard had a timeline. The later timeline continued no history.

**Fix.** That `Activate` starts the timeline, with its slots as imported ones. The leader's own first timeline then changes nothing.

**Cost.** A changed decision of the replicated apply, with cluster version 6.

**Test.** `TestMigrationToAShardThatWasJustAddedLeavesNoGap` in `test/archive`.
