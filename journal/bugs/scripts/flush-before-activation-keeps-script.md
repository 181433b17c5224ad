# A routed `SCRIPT FLUSH` between a handoff and its activation kept a script

**Found by** an independent test of scripts, in 6 of 76 migrations on a link that lost packets.

**Cause.** The source's flush no longer travelled, and the destination's left the staged scripts. A redirect had already changed the router's map, so the router saw no new owner and did not repeat the flush.

**Fix.** The router compares the owners with what each shard itself has reported before its flush, and not with the map.

**Cost.** One more round trip. A node of 0.5.0 reports no slots, so it runs `SCRIPT LOAD` and `SCRIPT FLUSH` twice.

**Test.** `TestScriptFlushBetweenAHandoffAndItsActivation`.
