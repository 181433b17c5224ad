# A move gave one zone a quorum, or made the quorum depend on it

**Found by** an independent test of the operator's tools.

**Symptom.** A move within a zone ended beside a rebuild in another. The zone then had two of three voters, acknowledged a write alone, and was lost with it.
Without a rebuild it had two of four voters for 10 to 50 ms, and its loss in that time stopped the shard.

**Cause.** `planMembershipChange` promoted the spare at once, and removed the old replica in a later entry, once all listed replicas voted.

**Fix.** From cluster version 6 on, one joint change does both, and the leader proposes its exit explicitly. Raft knows no zones, so each set of voters stays within the
list of addresses before the move, or within the one after it. `hasQuorum`, `planResumption`, `force-recovery`, `ok-to-stop`, `WAIT` and the repair of a store count both sets.

Two simpler rules fail. Exchanging any ready learner for any retiring voter mixes two concurrent replacements, which can put two voters into one zone. Promoting nobody until
all are ready keeps a rebuilt replica without a vote for as long as an unrelated spare is dead; `Membership.SourceAddresses` tells the two apart.

**Cost.** A new type of log entry, and three fields in the membership. A move waits for a rebuild in the same shard, which has two voters meanwhile. Groups below version 6 keep the single changes.

**Test.** `TestLossOfTheZoneOfAMoveLeavesAQuorum`, `TestMoveWaitsForARebuildThatDoesNotWaitForIt` and `TestSimulationWithJointChanges`. Every simulation of the core checks each
step against all subsets of its servers (`checkMembershipStep`).
The expected failure `move_below_version_6_gives_zone_a_quorum` shows that the quorum lasts as long as the rebuild.
