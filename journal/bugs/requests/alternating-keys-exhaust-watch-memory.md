# Pops whose keys alternate between two slots exhaust a node's memory for watches (open)

**Found by** an independent test of blocked clients. Workers sent `BLPOP` with 250 keys that alternated between two hash tags, and the 15th got `OOM`. Nothing was lost. 0.5.0 blocks all 60.

**Cause.** To [keep the priority of the keys](cross-slot-pop-inverts-slots.md), a router makes one attempt for each run of keys in a slot, which repeats that slot's earlier keys. All of them wait on the node: 250 waits with 15,750 keys.

**Not attempted,** for lack of time. Waiting only with the last attempt of each slot should cover the others. The fix of the priority stays, because it corrects a wrong answer.

**Test.** The expected failure is `alternating_keys_exhaust_watch_memory`.
