# A resent `FLUSHALL` succeeds although a moved slot keeps its keys (open)

**Found by** an independent check of [the report of missed slots](bug-flushall-misses-slot-between-calls.md).

**Symptom.** The destination was flushed, a slot moved to it, and the reply to the source's `FLUSHALL` was lost. The client sent it again and got `OK`,
and the keys remained. A second client that flushes at the same time has the same effect.

**Cause.** The source looks for slots that it has lost since its previous flush, even if that flush has missed slots. So only one call reports them.

**Tried.** Reporting a slot until its owner has flushed it [made redis-py fail for 5 minutes](bug-redis-py-flushall-keeps-failing.md).
The source now reports it three times, so the bug takes three lost replies in a row, or four clients that flush at once.

**Test.** `TestFlushAllReportsASlotThatMovedBetweenTheCallsToTwoShards`, and the known bug `resent_flush_hides_moved_slot`.
