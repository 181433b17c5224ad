# A shard that reused an ID made the first one delete its stores

**Found by** an independent test of restored controllers.

**How it showed.** The controllers were restored from copies that preceded shard 1, and `shard add` ran before the old nodes were back. All three replicas of the first shard 1 deleted their stores, with 1,000 of 1,000 keys.

**Cause.** The controllers chose an ID without having heard from any shard. The rebuild then listed the new, empty group, and its leader released the old replicas, because the request named only the shard's number.

**Fix.** `shard add` is refused until every shard with slots has reported to the controllers' leader; an unknown shard can have got slots only from one of them. Nodes with a new `--shard` wait for the same; the first version omitted them, and an independent test then made two groups own slots. The ID of a shard without slots can still be reused, so a release now needs the same Raft group ID, and a rebuild prefers the group that owns slots. **Cost:** no shard can be added while another has been without a leader since before the controllers' last election. The release request has a new field, which earlier releases ignore.

The refusal cannot be lifted: a new leader of the controllers cannot tell its state from a restored one, and only the silent shard knows whether it has given slots to a shard that this state lacks.
The known bug `leaderless_shard_blocks_shard_add` shows it.

**Test.** `TestShardIsNotAddedWhileItsIDMayBeInUse`, `TestNodesFormNoShardWhileItsIDMayBeInUse` and `TestAnotherRaftGroupWithTheShardIDReleasesNoReplica`.
