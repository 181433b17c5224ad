# An automatic repair chose a spare that accepted no connection

**Found by** an independent test of the operator's tools on real processes. A spare with another host's certificate was chosen, and the shard kept two voters beside a usable spare.

**Cause.** Heartbeats, which use outgoing connections, counted as proof that a spare was usable.

**Fix.** The repair chooses among the spares that answer a call of the controller, which excludes those of release 0.1.0. From cluster version 4 on, the command accepts that choice even if an unreachable spare is better placed.
[A later fix](replacement-chooses-unreachable-spare.md) covers the commands, and a spare that only the shard cannot reach.

**Test.** `TestRepairWaitsForAReachableSpareOnAnotherMachine`.
