# A drain never moved a replica that ran but was faulty

**Found by** an independent test of the operator's tools.

**Symptom.** The replica was cut off from its peers, or its disk was too small for a rebuild. The command waited forever beside a usable spare.

**Cause.** A drain required three healthy voters, the draining replica among them, and a repair required it to be down.

**Fix.** A drain requires only the two other voters.

**Test.** `TestDrainMovesAFaultyReplicaButNoneBesideIt`.
