# An automatic repair put two replicas of a shard on one machine

**Found by** an independent test of the operator's tools on real processes. The third machine returned as a spare, and the loss of one machine then stopped the shard.

**Cause.** The placement only minimized the sharing of machines.

**Fix.** An automatic repair never increases it. The cost is that the shard keeps two replicas until a suitable spare starts or an operator runs `replica replace`.

**Test.** `TestRepairWaitsForAReachableSpareOnAnotherMachine`.
