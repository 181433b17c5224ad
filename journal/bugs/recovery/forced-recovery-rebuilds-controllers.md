# A forced recovery made healthy controllers rebuild their state

**Found by** an independent test of the fix for [reused IDs](../migration/reused-migration-id.md), which had caused it.

**How it showed.** A survivor had missed an export whose slots had since moved on. The controllers warned of a reused ID and rebuilt.

**Cause.** The repair of the survivor's slots copies epochs from the map, and the controllers took an epoch of other shards for a reused ID.

**Fix.** Only a shard's first report to the controllers' leader is examined, because later IDs are new. The next leader still rebuilds once if that shard has had no migration since.

That stays. A copied epoch and a reused one give the same report, and ignoring those of recovered shards would hide a reused ID, after which two shards can own a slot. A needless rebuild changes no owner.

**Test.** `TestOnlyTheFirstReportOfAShardShowsAReusedID`.
