# The retry of an applied `ONCE` got `OOM` on a full disk

**Found by** an independent check of client histories.

**Symptom.** A client that had lost the first reply was told that its applied purchase had not been executed.

**Cause.** The leader refused each command with the flag `Write` before it read the token.

**Fix.** On a full disk a write command runs in a read-only transaction, and gets `OOM` at its first write. So a write command
that changes nothing is now answered.

**Test.** `TestFullDiskAnswersTheRetryOfAnAppliedOnce`.

The finder's script waits for a reply that starts with `OOM`, so its set-up fails since [refused writes have a prefix](../clients/phpredis-returns-false-for-refused-write.md). It passes with a parser that removes that prefix.
