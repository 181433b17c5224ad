# An added shard formed with a node that was down

**Found by** an independent test of the operator's tools.

**Symptom.** It never elected a leader, was never repaired, and blocked `ok-to-stop` for the machines of the other two.

**Cause.** A waiting node counted even if it was marked down, and a first election needs all three.

**Fix.** The registration of a node forgets the dead ones that wait for the same shard. They register again when they return, and a substitute can take their position.

A node that dies within seconds of the last registration [is repaired](node-dies-before-first-election.md).

**Test.** `TestAddedShardWaitsForANodeThatIsDown`.
