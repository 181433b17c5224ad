# A shard whose node died before its first election was never repaired

**Found by** an independent test of the operator's tools.

**Cause.** The first election needs all three replicas, and a replacement needs a leader.

**Fix.** After the repair delay, the controllers remove the shard, which has no slots, and add one from its running nodes and a spare. Keeping the ID would be unsafe:
one node may have stored the first membership, and could elect a leader with the returning one, beside the group of the other two.
A replica of a removed shard that holds only that membership is released without a leader.

**Cost.** The shard's ID changes. If the controllers elect between the two commands, the nodes stay spares. One of the cluster's first shards still waits for its node.

**Test.** `TestAddedShardWhoseNodeDiesBeforeItsFirstElectionIsReplaced`.
