# One controller of another cluster hid the two healthy ones

**Found by** an independent test of the operator's procedures.

**How it showed.** A second cluster's controller took the address of a stopped one. The nodes stopped reporting, and those that restarted exited.

**Cause.** The search for a group's leader took one refusal by another cluster as the group's answer.

**Fix.** That refusal is final only from a majority of the addresses.

**Test.** `TestCallLeaderIgnoresAMinorityOfAnotherCluster`.
