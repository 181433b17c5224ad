# A forced recovery gave slots two owners or none

**Found by** an independent test of recoveries on real processes. The cases of a lagging survivor were found while fixing it.

**Symptom.** A shard that had exported and imported slots lost all three directories. The documented restore failed, because no group
formed. After `force-recovery`, the shard served the slots of the cluster's first map, beside their real owner, and nobody served the
imported ones.

**Cause.** An empty store was granted the initial slots. Nothing replaced the ownership entries that a forced recovery loses, so a survivor
that had missed a migration kept its old slots too.

**Fix.** A recovered shard gets no initial slots. Its leader commits a new entry, `repair_ownership` (cluster version 4), for each
slot on which the map contradicts it. It deletes a slot once another shard's leader confirms owning it. It takes one, empty,
only with a current map and once every other shard's leader has denied owning or moving it. The first version skipped the slots of
unfinished migrations, but a survivor that has missed only the end of one never finishes it, so the entry ends those too.

A survivor whose map is outdated too serves an exported slot until it gets a newer one. A majority that is lost between a handoff and its activation was not tested.

**Test.** `TestEmptiedShardIsRecoveredWithItsCurrentSlots`, `TestSurvivorThatMissedMigrationsAdoptsTheCurrentSlots` and
`TestSurvivorThatMissedTheEndOfAMigrationAdoptsItsOutcome`.
