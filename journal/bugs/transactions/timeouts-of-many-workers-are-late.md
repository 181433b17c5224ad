# Thousands of idle workers on one key got their timeouts seconds late

**Found by** an independent check of the fixes for the order of blocked clients.

**Symptom.** 5,000 clients repeated `BLPOP jobs 1` on an empty queue. A pop took up to 8.5 s, and a push 7.2 s. `XREADGROUP` took 8.9 s.

**Cause.** A head that leaves makes its successor ready. Every waiter that had timed out yielded to the ready head, so they left one at a time, and each departure woke all the others.

**Fix.** A waiter that has timed out runs without a yield. If its command would not block, that run is discarded, and it runs again after the earlier waiters.
On an overloaded machine the longest pop then took 2.2 to 2.6 s and a push 0.7 to 0.9 s, against 2.2 s and 0.4 s with a key for each client.

**Limits.** New commands on the key still yield to the ready head, and each departure wakes them all.

**Test.** `TestTimeoutOnEmptyKeysDoesNotWaitForTheHeadOfTheQueue`. `TestWaiterThatHasTimedOutTakesNoElementBeforeTheHeadOfTheQueue` covers the order.

**Later check.** At a load average of 11 on 32 cores, the null replies of 5,000 such clients were at most 0.23 s late, and 0.14 s with a key for each client. Valkey's were 0.14 s late at a load average of 43.
Those of 12,000 clients that also shared a batch were up to 1.3 s late at a load average of 28.
