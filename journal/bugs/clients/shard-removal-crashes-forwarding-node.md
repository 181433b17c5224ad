# Removing a shard crashed a node that forwarded a pipeline

**Found by** an independent test of forwarded pipelines, before their release.

**How it showed.** `shard remove` ended a node while a watching connection pipelined commands of two slots.

**Cause.** `mayForwardSlot` used the node's shard, which is nil after its removal.

**Fix.** Without a shard, no further slot is forwarded.

**Test.** `TestNodeWithoutAShardForwardsNoFurtherSlot` (removed in 95bd76b0).
