# A cutover stalled a job queue for seconds if thousands of workers waited on its key

**Found by** an independent check of the fixes for the order of blocked clients.

**Symptom.** 3,000 clients waited in `BLPOP` on one key, and its slot moved. A push got its `MOVED` after 5.1 s, and after 0.27 s in 0.3.0.

**Cause.** After the first redirect all workers woke and yielded to the head of the queue, and each departure woke them all again. Commands on the key waited for the last.

**Fix.** [Nothing yields on a node that no longer serves the slot](../transactions/blocked-clients-delay-cutover.md). The same push took 0.06 s.

**Test.** `TestCommandDoesNotYieldToWaitersOfASlotThatTheNodeNoLongerServes`.
