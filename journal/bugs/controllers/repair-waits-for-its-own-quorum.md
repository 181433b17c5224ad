# A repair waited for a commit that needed the replica under repair

**Found by** an independent test of the repair of damaged stores.

**How it showed.** A follower had a damaged store, needed a snapshot and lacked room for two copies, while the third replica was down. The shard took no writes. 0.3.0 repaired it.

**Cause.** The damaged copy is deleted only after the leader has read all its data, and opening that snapshot needs a commit.

**Fix.** The check needs a readable store and no agreed index. So the leader now pins its applied state without a marker, once it has applied all
committed entries. It refuses if it is log-only, has found damage or lacks imported tables. A leader of an earlier release ignores the new field of
the request, and still needs the commit. Deleting the copy after 30 s also ended the outage in a trial, but can delete the last readable copy of a key.

**Test.** `TestDamagedReplicaIsRebuiltWhileItsLeaderCannotCommit` failed before. `TestDamagedStoreIsKeptForALeaderThatCannotReadItsOwn` still passes.
