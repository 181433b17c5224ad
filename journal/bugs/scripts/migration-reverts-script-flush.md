# A running migration undid `SCRIPT FLUSH`

**Found by** an independent test of migrations.

**Cause.** The source's scripts were in the snapshot and its loads in the change stream, but its flush was not, because that would have removed the destination's own scripts. The destination stored what arrived after its own flush.

**Fix.** From cluster version 6 on, the destination keeps an import's scripts under separate keys. The source's deletions travel and apply to those, and the activation adds the rest to the shard's scripts. A flush waits for a hold, as a load does. A router repeats its flush on a shard that has gained a slot meanwhile.

Sending the flush as deletions of single scripts was rejected: after `SCRIPT FLUSH` and `SCRIPT LOAD`, a late deletion would remove the destination's new copy.

**Cost.** The cutover writes the source's scripts, at most 48 MB, and the destination keeps them in memory until then.

**Test.** `TestMigration/a flush removes the scripts of its shard`, `TestScriptFlushReachesAShardThatGainsASlotMeanwhile`.
