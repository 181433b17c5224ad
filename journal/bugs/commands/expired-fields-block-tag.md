# A read after a mass expiry of hash fields blocked its hash tag (partly fixed)

**Found by** a measurement of [mass expiry](../../event-cliffs.md).

**Symptom.** An `INCR` of another key took 1.4 s during `HGETALL` of a hash whose many fields had just expired.

**Cause.** The command counted the expired fields, and passed them again to copy the others. Neither loop writes, so neither released the tag's lock.

**Fix.** Both release it every 2,048 fields, as set operations do. The command then counts as a multi-entry write, for which a cutover waits. Inside `MULTI` or a script it keeps the lock.
The longest `INCR` then took 0.4 and 1.0 s, and 0.5 and 0.9 s without `HGETALL`. The first ordered read sorted the hash's unflushed records under the lock.
A command that has done little work now releases its tag's lock for a sort of 65,536 records or more, and runs again. The longest `INCR` then took 0.2 s on a busy machine.
Ordered reads of the slot's other large values [waited for that sort too](../migration/sort-blocks-ordered-reads-of-slot.md).

**Second fix.** With two million expired fields and `HGETALL` in a transaction, the `INCR` still took 1.7 to 3.4 s. A transaction or script that would pass 4,096 expired fields now aborts.
The shard counts or deletes them as the plain command would, which is invisible to clients, and runs the request again. The longest `INCR` then took 0.06 s.

**Two regressions,** found by an independent test of that fix. A script with 0.3 s of work ran nine times, and passed a router's 1.8 s. A transaction waited 10 s for a `ZUNIONSTORE` of other keys,
because a tag has one multi-entry write at a time. A request now restarts only within its first 40 reports of progress (about 10 ms), and waits only for a multi-entry write of the hash itself.
That test also noticed, by reading, that a panic of the deferred work would end the node. It is now contained, and the request runs again without a deferral (`TestPanicOfADeferredExpiryEndsNoNode`).

**What remains.** The lock is kept as before in those two cases, for a hash that the request has renamed, and from its ninth such hash on. The known bug `expired_fields_block_tag_in_long_script` shows the first.

**Test.** `TestPassingManyExpiredFieldsReleasesTheLocks`, `TestFirstOrderedReadSortsWithoutTheLockOfItsTag`, `TestNestedCommandPassesManyExpiredFieldsInParts` and `TestDeferredExpiryDoesNotWaitForAMultiEntryWriteOfAnotherKey`.
