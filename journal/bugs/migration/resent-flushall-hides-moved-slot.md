# A resent `FLUSHALL` succeeds although a moved slot keeps its keys (open)

**Found by** an independent check of [the report of missed slots](flushall-misses-slot-between-calls.md).

**Symptom.** The destination was flushed, a slot moved to it, and the reply to the source's `FLUSHALL` was lost. The client sent it again and got `OK`,
and the keys remained. A second client that flushes at the same time has the same effect.

**Cause.** The source looks for slots that it has lost since its previous flush, even if that flush has missed slots. So only one call reports them.

**Tried.** Reporting a slot until its owner has flushed it [made redis-py fail for 5 minutes](../clients/redis-py-flushall-keeps-failing.md).
The source now reports it three times, so the bug takes three lost replies in a row, or four clients that flush one after another.
A call that arrives before the previous report is no retry of it, and [does not count](concurrent-flushall-hides-moved-slot.md).

**No reply is right for both clients.** The source sees the same history from a client that resends after lost replies and from a program that is run again after each error:
a flush of the destination, the move, and then calls on new connections. The first needs an error every time. The second reaches the destination only after an `OK`.
An `OK` would be right for both if the source deleted the slot's keys at its new owner. But an operator who flushes only the source sends that history too, and would lose keys of another shard.

**Test.** `TestFlushAllReportsASlotThatMovedBetweenTheCallsToTwoShards`, and the known bug `resent_flush_hides_moved_slot`.
