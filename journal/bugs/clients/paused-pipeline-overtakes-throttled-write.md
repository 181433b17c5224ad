# A pipeline that pauses can continue after a write that the throttle has refused (open)

**Found by** the developer who [made the throttle refuse](../migration/throttle-stalls-writes.md). With a pause of 2 s, the second `RPUSH` ran without the first.

**Cause.** The refusal covers the slot's commands that arrive until its delivery and the next pause ([the rule and the proof](../../refusal-barrier.md#the-end-of-a-pipeline)), and its writes for 100 ms.

**Fix.** None. After a pause between two commands, a node receives the same bytes at the same times as from a client that has read the refusal and continues.
It would have to refuse the connection for good, or close it, after which several clients resend writes that have run. Delaying instead of refusing stalled writes for 10 s.
Both replies are true, and no client resends the refused write by itself. As under overload, dependent commands need a transaction.

**Test.** `paused_pipeline_overtakes_throttled_write` in `test/knownbugs`, which is expected to fail.
