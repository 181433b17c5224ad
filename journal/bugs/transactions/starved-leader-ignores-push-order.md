# Woken clients lost the order of the pushes on a starved leader

**Found by** a test of [the order of many woken clients](many-woken-clients-ignore-push-order.md).

**Symptom.** The leader was paused for 0.3 s at a time while one transaction woke 300 clients, each blocked on one or two lists. 198 got another element than in Valkey. No element was lost or repeated.

**Cause.** A woken client yielded to those of earlier pushes for a limited time, because one of them can wait for memory. The limit also expired when they lacked only CPU time.

**Fix.** The limit applies only while a woken client of the slot is stalled by memory or a multi-entry write, or has itself passed the limit. Yields by rank alone form no cycle.
With pauses of 0.15 s, 196 clients differed before the fix, and none in six rounds after it. Pauses of 0.3 s mostly caused an election; the one round without one agreed.

**Limits.** Beside such a stalled client the order still ends at the limit, so that it does not stop the other queues of its hash tag.

**Test.** `TestYieldToAnEarlierPushHasNoLimitUnlessAWaiterIsStalled`. `TestCycleOfYieldsEndsAfterTheStallThatCausedIt` and the two tests after it cover the limit.

**Why the limit stays (reasoned, not built).** The stalled client's result is unknown until it runs, so a later one either waits for as long as the stall, or can get another element than in Valkey.
The wait could be limited to clients whose keys overlap, also through others. But yields by arrival form cycles with yields by rank, which only the limit ends, so that needs a detection of cycles.
The expected failure is `memory_wait_reorders_blocked_clients`.
