# Woken clients lost the order of the pushes on a starved leader

**Found by** a test of [the order of many woken clients](many-woken-clients-ignore-push-order.md).

**Symptom.** The leader was paused for 0.3 s at a time while one transaction woke 300 clients, each blocked on one or two lists. 198 got another element than in Valkey. No element was lost or repeated.

**Cause.** A woken client yielded to those of earlier pushes for a limited time, because one of them can wait for memory. The limit also expired when they lacked only CPU time.

**Fix.** The limit applies only while a woken client of the slot is stalled by memory or a multi-entry write, or has itself passed the limit. Yields by rank alone form no cycle.
With pauses of 0.15 s, 196 clients differed before the fix, and none in six rounds after it. Pauses of 0.3 s mostly caused an election; the one round without one agreed.

**Limits.** Beside such a stalled client the order still ends at the limit, so that it does not stop the other queues of its hash tag.

**Test.** `TestYieldToAnEarlierPushHasNoLimitUnlessAWaiterIsStalled`. `TestCycleOfYieldsEndsAfterTheStallThatCausedIt` and the two tests after it cover the limit.
