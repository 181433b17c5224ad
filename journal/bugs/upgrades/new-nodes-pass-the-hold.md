# Three new nodes formed a shard at the new cluster version under a hold

**Found by** an independent test of the hold. No release has it.

**Cause.** Only `slotkv shard add` checked the hold. Nodes that register with the `--shard` of a new shard form it too, and 0.6.0 could then not open that shard.

**Fix.** The controllers refuse such a registration, and the node exits with an error that names `slotkv upgrade release`.

**What remains.** A leader of 0.6.0 refuses neither way. Nor does a new leader until it has merged a shard's catalog, if the hold was set under 0.6.0.

**Test.** `TestNewNodesFormNoShardUnderAHold`.
