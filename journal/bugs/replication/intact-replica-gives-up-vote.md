# A rebooted replica with an intact disk gave up its vote because of one failed link

**Found by** the simulation of the Raft core (`raft-core.md`), and an independent test on real processes.

**Symptom.** A rebooted follower reached the leader but not the other follower for 3 s, and rejoined as a learner. The other follower was
killed meanwhile, and the two running replicas served nothing.

**Cause.** The proof of a current disk needs the positions of all voters, and the replica asked only directly.

**Fix.** The leader relays the probe to the voters that answer it. In a group of three, a voter that the leader cannot reach either also
prevents the rejoin. This adds one peer method; a leader of an earlier release lacks it and behaves as before.

**Test.** `TestRebootedReplicaThatReachesOnlyTheLeaderKeepsItsVote` failed before. `TestLeaderRelaysTheProbeOfARebootedReplica` uses
sockets.
