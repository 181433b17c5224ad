# Expired keys of a very large transaction could stay unswept after a failover

**Found by** an independent test of the core, as a lead from the code. It was shown by replaying log entries on a successor, not on separate processes.

**Symptom.** The keys were invisible to reads, but `DBSIZE` counted them and they kept their disk space until a command named them.

**Cause.** While the parts of a [spilled transaction](../../staged-transactions.md) are applied, a sweep can raise the slot's horizon above their expiry index entries. The leader lowers it again with the next part.
A successor that applied the remaining parts did not, and its sweeps start at the horizon.

**Fix.** The successor resets the horizon with the first part that it applies.

**Test.** `TestSuccessorSweepsTheKeysOfPartsThatAnEarlierSweepHasPassed`.
