# Rebuilt controllers reused the ID of a removed shard

**Found by** the randomized test of the controllers' rebuild.

**How it showed.** After `recover-controllers`, `shard add` returned the ID of a removed shard whose former replicas were silent.

**Cause.** Only those replicas and the shard's migrations recorded the ID.

**Fix.** Every complete map lists the removed shards, and a rebuild uses that list from cluster version 4.

**Test.** `TestRemovedShardIDIsNotReusedWhileItsReplicasAreSilent`.
