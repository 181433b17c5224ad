# A repair chose a spare that still held the replica of a removed shard

**Found by** an independent test of the operator's tools.

**How it showed.** A node returned after all its peers had been replaced and its shard removed. The repair of another shard chose it, and stayed at two replicas beside usable spares.

**Cause.** A node opens no replica until its former one is released, and the choice of spares ignored that.

**Fix.** A spare whose release has been pending for 6 s is unusable. A repair that has chosen it earlier takes another.

That the node kept its replica for good was [another bug](removed-shard-replica-is-not-released.md).

**Test.** `TestRepairAndReplacementSkipUnusableSpares`.
