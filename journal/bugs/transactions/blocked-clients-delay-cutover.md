# At a cutover, commands with several keys waited for the redirects of all clients blocked on their tag

**Found by** an independent check of [the fix for the order of many woken clients](many-woken-clients-ignore-push-order.md), which caused it.

**Symptom.** 12,000 clients waited in `BLPOP` on keys of one hash tag, and the slot moved. A `ONCE` on other keys of the tag got its `MOVED` after 0.7 to 1.4 s.

**Cause.** The loss of the slot gave each blocked client a rank, so they fetched their redirects one at a time, and the command yielded to all of them.

**Fix.** Nothing yields on a node that no longer serves the slot, after a handoff or the loss of leadership. The same `ONCE` took 0.08 s.

**Test.** `TestCommandDoesNotYieldToWaitersOfASlotThatTheNodeNoLongerServes`.
