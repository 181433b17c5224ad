# After one `cluster up`, a machine could not return to 0.4.0

**Found by** an independent test of upgrades.

**Cause.** `cluster up` stored the routers among the processes of `cluster.json`. Release 0.4.0 compares those with the topology, and refused the directory.

**Fix.** Routers and their seeds have their own key, which earlier releases ignore. A file of 0.5.0 still opens, and the next `cluster up` rewrites it.

**Cost.** The `cluster down` of an earlier release does not see these routers, so stop a machine with the binary that started it.

**Test.** `TestStoredProcessesOmitRouters`, `TestTopologyMachineReturnsToThePreviousRelease`.
