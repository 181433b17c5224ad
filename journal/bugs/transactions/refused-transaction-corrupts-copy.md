# A refused transaction corrupted a concurrent `COPY`

**Found by** an independent test of the request path.

**Symptom.** `EXEC` returned null for lack of a required watch. A `COPY` of the sorted set that it had added to then lacked pages on all replicas, and the sweeper of every leader panicked.

**Cause.** The rollback cleared the modified keys, but kept the garbage quotas of the inserts. The commit then freed detached pages in effects that named no key, so they did not wait for the copy. Streams share the code.
The rollback of one command under `redis.pcall` also kept its modified keys, which failed the watches of a key that had not changed.

**Fix.** A `Savepoint` covers every output of the writes, and `RollbackTo` alone restores them. The collection for a quota names its key.

**Cost.** None measured.

**Test.** `TestRefusedTransactionCollectsNoGarbage` and `TestCaughtFailureOfACommandModifiesNoKey`.
