# Woken clients lost the order of the pushes on a starved leader

**Found by** a test of [the order of many woken clients](many-woken-clients-ignore-push-order.md).

**Symptom.** The leader was paused for 0.3 s at a time while one transaction woke 300 clients, each blocked on one or two lists. 198 got another element than in Valkey. No element was lost or repeated.

**Cause.** A woken client yielded to those of earlier pushes for a limited time, because one of them can wait for memory. The limit also expired when they lacked only CPU time.

**Fix.** The limit applies only while a woken client of the slot is stalled by memory or a multi-entry write, or has itself passed the limit. Yields by rank alone form no cycle.
With pauses of 0.15 s, 196 clients differed before the fix, and none in six rounds after it. Pauses of 0.3 s mostly caused an election; the one round without one agreed.

**Beside a stalled client** the order still ended at the limit, so that it did not stop the other queues of its hash tag. If `BLMOVE a d` waited for memory, a later `BLMOVE c e` passed it,
and `BLPOP d e` got the element of `e`. A first analysis held that keeping the order needs a detection of cycles, because a client beyond the limit yielded by arrival instead of by rank.

It does not, if a ranked client never yields by arrival. The order between two keys matters only if a blocked command *links* them, so the queues count those commands for each key.
A client passes at the limit only if its key has no link. Any other keeps its rank for as long as the stall lasts.

**Cost.** A linked client also waits for a stalled client of its tag with which it shares no key, as a transaction on that tag does. Exact components would need a search of all waiters for each woken client.

**Test.** `TestYieldToAnEarlierPushHasNoLimitUnlessAWaiterIsStalled`, `TestOnlyAnUnlinkedWaiterPassesAStalledOne` and `TestLinkedWaiterKeepsItsRankBehindOneThatWaitsForMemory`.
