# A large `SPOP` used up the disk reserve

**Found by** an independent test of the keyspace.

**Symptom.** Reads hung, and a resent `SPOP` also used the space that a restart releases.

**Cause.** `SPOP` is admitted on a full disk, but above 65,536 members it first copied the remaining ones.

**Fix.** On a full disk `SPOP`, and the deletion of expired hash fields, delete in place. Such an `SPOP` is subject to the limit
of 64 MB.

**Test.** `TestLargePopOnAFullDiskCopiesNoMembers`.

The finder's two scripts fill the disk until a reply starts with `OOM`, so their set-up never ends since [refused writes have a prefix](../clients/phpredis-returns-false-for-refused-write.md). They pass with a parser that removes that prefix.
