# The removal of a shard failed the `SCRIPT LOAD` and `WAIT` commands in flight

**Found by** an independent test of clients. In 8 removals of a drained shard, 10 commands of 4 connections failed after 1.8 s. Release 0.5.0 has it too.

**Cause.** These commands address each shard by its ID. A request for a removed one waited for its deadline.

**Fix.** Such a request ends once the map lists its shard as removed, and the router repeats the command on the remaining shards.

**Test.** `TestRemovalOfAShardFailsNoCommandForAllShards`.
