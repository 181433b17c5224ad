# A shard kept one replica after a forced recovery on a replaced node

**Found by** an independent test of recoveries; release 0.3.0 has it too.

**Symptom.** The other nodes became spares, no repair added them, and `verify` passed.

**Cause.** The map did not list the survivor, so the controllers rebuilt it, and recorded the group's only member as all its replicas.

**Fix.** For a recovered shard, the rebuild fills the list up to three with the replicas that the controllers had listed.

**Test.** `TestReplacedSurvivorRegainsThreeReplicas`.
