# A repair chose a spare that still held the replica of a removed shard

**Found by** an independent test of the operator's tools.

**How it showed.** A node returned after all its peers had been replaced and its shard removed. The repair of another shard chose it, and stayed at two replicas beside usable spares.

**Cause.** A node opens no replica until its former one is released, and the choice of spares ignored that.

**Fix.** A spare whose release has been pending for 6 s is unusable. A repair that has chosen it earlier takes another.

The node still keeps that replica until its directory is emptied, and `status` says so. Asking nodes that it never knew was rejected: a retirement
names only a shard ID, which restored controllers can give to two groups, so it could delete the wrong group's data.

**Test.** `TestRepairAndReplacementSkipUnusableSpares`. The known bug `removed_shard_replica_is_not_released` shows the replica that stays.
