# A read of a hash with expired fields crashed a follower

**Found by** independent tests of client histories and of the commands.

**Symptom.** `HGETALL` after `READONLY` panicked a follower. The same read on the second follower stopped the shard.

**Cause.** A follower ran the whole lazy deletion and rejected its effects afterwards. Its counters are never loaded, so the
deletion allocated the versions of other keys and then read their members.

**Fix.** The transaction of a follower has `Txn.IsReadOnly`, and ends at its first write or allocation of a version. The read is
forwarded, as before.

**Test.** `TestFollowerReadEndsBeforeItsFirstWrite`. `TestFollowerMatchesValkey` sends the reads of the differential test to a
follower, and `FuzzArguments` repeats each read in a read-only transaction, also from a script.
