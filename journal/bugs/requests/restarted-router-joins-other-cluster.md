# A restarted router joined another cluster with all its connections

**Found by** an independent test that let a node of a second cluster take a retired seed's address. About one `SIGUSR2` in four moved the open connections to that cluster.

**Cause.** A new process adopted the cluster of the first map that it received.

**Fix.** A successor inherits the cluster's ID in its environment, which a successor of 0.5.0 ignores. Any other router waits for all its seeds before it adopts a map, and exits if they name two clusters.
That also covers the successor of a router of 0.5.0, which goes on serving then. A router whose only answering seed belongs to another cluster cannot notice that.

**Cost.** A silent seed delays a cold start by 500 ms.

**Test.** `TestClientJoinsOnlyTheClusterThatItsSeedsOrItsConfigName`, `TestReplacedProcessKeepsItsCluster`.
