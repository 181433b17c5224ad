# A starting node reported the slots of its own shard as empty

**Found by** an independent test of migrations.

**Symptom.** Until its replica was open, it answered `CLUSTER COUNTKEYSINSLOT` with 0 and `CLUSTER GETKEYSINSLOT` with no keys.

**Cause.** The commands took every slot that the local replica did not serve for a slot of another shard.

**Fix.** The reply is empty only if the slot map names another shard. Otherwise the command is redirected or refused like a read.
A slot that moved while the node was stopped [was still reported as empty](starting-node-reports-imported-slot-empty.md).

**Test.** `TestStartingNodeReportsNoSlotOfItsShardAsEmpty`.
