# A pop over many slots took a round trip for each

**Found by** an independent test of the core, in the [fix of the slots' priority](cross-slot-pop-inverts-slots.md). No release has it.

**Symptom.** With 10 ms between the replicas, `BLPOP` of 250 queues took 3.1 s although the second had an element.

**Cause.** The router checked all later slots one after another, each with a new deadline.

**Fix.** It checks all slots concurrently, and stops at the first that has a key. It then checks the earlier ones again, until they are all empty, and pops. The same pop takes 0.05 s.
The calls share one deadline, which is at most the request timeout after the pop's own. An outage of a later key's shard no longer fails a pop whose earlier key is filled.

**Cost.** Up to two reads for each slot. If another client takes the element first, a new pass starts, so a pop without a timeout has no bound under contention.

**A regression that was kept.** In an independent test on a busy machine, 100 workers on 50 slots overloaded the shards with these checks, and got 21 and 125 errors in 12 s (`pops_on_many_slots_fail_without_fault`).
The sequential checks gave no error there, but took up to 36 s at higher loads, in which a client abandons its pop and loses the element.

**Tried without success.** Each variant ran that script three times, with all processes on two busy cores.

| Variant | Errors | Pushes in 12 s |
| --- | --- | --- |
| Unchanged | 264 to 281 | 58 to 71 |
| The probe that ends the wait replaces the check of all slots | 266 to 277 | 51 to 69 |
| Eight checks at a time | 248 to 322 | 103 to 134 |
| A new timeout for each round of checks | 150 to 259 | 77 to 88 |
| Release 0.5.0, which has no checks and no bound | 0 | 148 to 152 |

Fewer checks did not end the overload. An untried lead is a request that checks the keys of several slots of one shard.

**Test.** `TestPopOverManySlotsTakesFewRoundTrips`, `TestPopOverSeveralSlotsNeedsNoShardAfterItsFilledKey` and `TestCallsOfAPopOverSeveralSlotsShareOneDeadline`.

**The later fix of those errors** is in [routed blocking commands](../../routed-blocking-commands.md#pops-on-many-slots).
