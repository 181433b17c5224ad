# A batch that was pushed just before the timeouts of thousands of workers stalled its key

**Found by** an independent check of [the fix for late timeouts](timeouts-of-many-workers-are-late.md).

**Symptom.** 12,000 clients waited in `BLPOP jobs 3`, and 12,000 elements were pushed after 2.98 s. 25 s later only 1,450 had been served, and other commands on the key still waited. `XREADGROUP` had the same problem.

**Cause.** Each waiter that timed out on a key with elements yielded to the head of its queue, so each departure of a head woke them all.

**Fix.** Such a waiter stays blocked until it heads the queue or the key is empty. The 12,000 were then served in 1.0 s on an overloaded machine, and 12,000 of `XREADGROUP` in 1.4 s.
Only the first of them makes a discarded run: with one for each, 5,000 clients in `XREADGROUP COUNT 1000` still stalled the key for over 25 s.

**Limits.** The waiters of a key run one at a time, and other commands on it wait for them: up to 2.4 s in these runs.

That wait is the promise that blocked clients are served before later commands, so only faster pops can shorten it.

**Test.** `TestWaitersThatTimeOutBehindAReadyHeadAreServedInOrderWithoutYields`, `TestTimeoutIsDeferredForEachKeyThatHasElements` and `TestWaitersWithDeferredTimeoutsAreRedirected`. The expected failure `woken_clients_block_their_tag` shows what remains.
