# Rebooted replicas did not resume while the disk of the third was full

**Found by** an independent check of the recovery fixes. The resumption counts had caused it.

**Symptom.** All three replicas ran, and the shard had no leader until `trust-disks`.

**Cause.** A replica answered no probe whose resumption count it could not store, so it counted as silent.

**Fix.** It enforces the count from memory, answers when the write has ended or after 2 s, and retries the write. If it restarts before a write
succeeds, it learns the count at the next connection, like a voter that was down. A stalled disk was not tested.

**Test.** `TestRebootedReplicasResumeBesideAPeerThatCannotStoreTheirCounts`.
