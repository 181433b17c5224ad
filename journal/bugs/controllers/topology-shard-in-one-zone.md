# A topology of four equal zones put a whole shard in one zone

**Found by** an independent test of the operator's tools on real processes. With 12 machines and 4 shards, the loss of the last zone stopped a shard.

**Cause.** Machines were ranked by their own free nodes, so the remaining ones were all in one zone.

**Fix.** The placement takes the unused zone with the most free nodes first. Formed clusters keep their placement.

**Test.** `TestTopologyOfFourZonesGivesEachShardThree`.
