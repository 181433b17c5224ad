# One of a cluster's first shards waits for a node that dies while it forms (open)

**Found by** an independent test of the operator's tools, with [the same fault of an added shard](node-dies-before-first-election.md).

**Cause.** The first election needs all three replicas.

**Why that fix does not apply.** An added shard is removed and formed again under a new ID. That is harmless if the old group still elects a leader, because it has no slots.
A first shard's first leader grants itself its slots from its assignment, and asks no controller. If the dead node and one other have stored the first membership, they can elect after a return, whatever the controllers have decided since.
A second group with those slots would then be a second owner. A safe fix needs both running nodes to promise durably that they never vote in the old group, which is a new step of the protocol. It was not built, because the shard has no data yet.

**Test.** The known bug `first_shard_waits_for_dead_node`.
