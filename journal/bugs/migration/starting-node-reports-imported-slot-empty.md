# A starting node reported a slot as empty that had moved to its shard while it was stopped

**Found by** an independent check of [the fix for a shard's older slots](starting-node-reports-empty-slot.md).

**Symptom.** A follower of the destination was stopped during a migration. While it started, `CLUSTER COUNTKEYSINSLOT` answered 0 for the moved slot, which had a key.

**Cause.** The reply is empty if the slot map names another shard, and the node's stored map predates the migration.

**Fix.** A replica sends the empty reply only after a quorum has confirmed that its state is current. Otherwise it answers `UNAVAILABLE`.
That also covers a paused or partitioned replica, and a leader whose import is unresolved.

**Cost.** One round trip for a slot of another shard. Below cluster version 3, only a leader can confirm.

**Test.** `TestStartingNodeReportsNoSlotOfItsShardAsEmpty`, which expected the unconfirmed 0, and `TestOnlyAReplicaWithAQuorumReportsAForeignSlotAsEmpty`.
