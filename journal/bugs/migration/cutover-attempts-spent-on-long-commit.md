# A migration rolled back while a long transaction that it had waited for was committing

**Found by** an independent check of [the wait for long transactions](migrations-starve-long-transaction.md), which caused it.

**Symptom.** A transaction of several seconds ended with an `HSET` of 30 MB, and the followers were slow. The migration failed with "10 cutover attempts failed; in the last, the drain missed its deadline".

**Cause.** The wait ended with the execution, so each hold had to drain the large entry.

**Fix.** The wait lasts until the commit has its outcome, within the same 60 s.
The rollback needs a commit of about 5 s, and did not repeat on a less loaded machine. There, commits of about 2 s cost a longest hold of 0.28 to 0.30 s before, and 0.07 to 0.11 s after.

**Test.** `TestLongTransactionIsReportedUntilItHasCommitted`.
