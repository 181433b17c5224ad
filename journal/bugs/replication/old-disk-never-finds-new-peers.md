# A replica with an old disk never found its peers after both had been replaced

**Found by** an independent test of recoveries on real processes.

**Symptom.** The node probed its former peers forever. `force-recovery` on it succeeded, and fenced the serving majority.

**Cause.** The replica kept the peers of the old `node.json` with which it was opened.

**Fix.** Each change of the assignment reaches the open replica, and `force-recovery` first asks the controllers for the current replicas.
If the recovery is needed after all, the leader replaces the outdated list in its membership by the map's.

**Test.** `TestOldDiskFindsItsNewPeers` failed before. `TestNewPeersJoinAnOldDiskThatWasForced` covers the membership.
