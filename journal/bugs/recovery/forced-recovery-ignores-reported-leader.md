# `force-recovery` succeeded beside a serving leader

**Found by** an independent test of machine operations.

**Symptom.** A replaced replica returned after its peers had moved too, while the controllers were down. `force-recovery` succeeded on it, and the healthy group later discarded its data in 4 of 6 runs.

**Cause.** The survivor probed only its former peers. It had the report of the current leader, but read only its slots.

**Fix.** That report is a refusal, also with `--accept-stale-map`. The survivor also probes every node that reports a replica of the shard, or that such a node or a newer map lists for it,
so their quorum or later log is a refusal too. For the controllers, the relaying node first asks all those that it knows for a leader.

**Cost.** One more call to each node of the map.

**Test.** `TestForceRecoveryOfAReplacedReplicaIsRefusedBesideItsSuccessors`.
