# A repair on disks over half full deleted the last readable copies of a key

**Found by** an independent check of the recovery fixes.

**Symptom.** Each replica had one damaged block. Two deleted `store.damaged`, after which no file held one key and no salvage could succeed.

**Cause.** A replica made room for a snapshot as soon as it did not fit, before its sender had reached its own damage.

**Fix.** The replica first makes the leader read all its records, through the calls of `verify`, which earlier releases serve too. That costs one more read
of the leader's store. At first it also needed a commit (`journal/bugs/controllers/repair-waits-for-its-own-quorum.md`).

**Test.** `TestDamagedStoreIsKeptForALeaderThatCannotReadItsOwn`. `TestReplicaIsRebuiltOnADiskThatHoldsOneCopy` covers an intact leader.
