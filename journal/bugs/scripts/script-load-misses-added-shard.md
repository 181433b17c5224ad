# `SCRIPT LOAD` through a router missed an added shard

**Found by** an independent test of the router.

**Cause.** The router sent the command to the shards of any node's map, and nothing confirmed that list.

**Fix.** It then has the owner of each slot answer a probe, and repeats the command on the owners that its map did not name.

**Cost.** One more call for each range of slots, for `SCRIPT LOAD` and `SCRIPT FLUSH`.

**Test.** `TestScriptFlushReachesAShardThatGainsASlotMeanwhile`.
