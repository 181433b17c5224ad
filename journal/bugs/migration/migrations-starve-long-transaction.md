# A long transaction never committed while its slot moved back and forth

**Found by** an independent test of migrations.

**Symptom.** Ten attempts in a row failed while the slot's migrations followed each other faster than the transaction executed.

**Cause.** A cutover aborts the running transactions of its slots, so that none can delay it.

**Fix.** The hold waits for the requests that arrived before the stream caught up and have run for about 1 ms. No gate is closed meanwhile. Later arrivals
are still aborted, so they cannot starve the migration, and their retry is an earlier arrival for the next one. The reproduction then committed at its first attempt.

**Cost.** A migration lasts longer by such a transaction, at most by 60 s. After that the cutover aborts it as before.

Some bound must stay, because a drain or repair may depend on the migration, and one transaction cannot run on two shards. The aborted transaction has no effect, and is redirected.

**Test.** `TestCutoverWaitsOnlyForTheRunningTransaction` failed without the wait. `TestLongTransactionIsReportedWhileItRuns` covers the shard's part.
