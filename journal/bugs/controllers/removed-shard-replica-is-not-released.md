# A node kept its replica of a removed shard for good

**Found by** an independent test of the operator's tools.

**How it showed.** A node was down while all replicas of its shard were replaced and the shard was removed. After its return it was no usable spare until its directory was emptied.

**Cause.** It asked only the peers that it knew, and they had left before the retirement. Asking other nodes had been rejected, because a retirement named
only a shard ID, which restored controllers can give to two groups.

**Fix.** A node that deletes a retired replica also stores its Raft group's random ID in `node.json`. A node that gets no proof from its peers asks 16 random running
nodes for its group ID in each attempt. Earlier releases ignore the field and do not serve the method, so a shard that they have retired leaves no such record.

No later release can repair that. Nothing then links the returning replica's group to a retirement, and it looks like the last replica of a shard that restored controllers have forgotten, whose deletion would lose data.

**Test.** `TestReplicaOfARemovedShardIsReleasedByNodesThatItNeverKnew` and `TestRetirementOfAnotherGroupReleasesNoReplica`.
