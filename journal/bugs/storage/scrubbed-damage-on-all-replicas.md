# Damage that the scrubber found on all three replicas was never repaired

**Found by** an independent test of disk faults.

**Symptom.** All replicas warned of a damaged table until a read or a restart happened to start the repair.

**Cause.** Each waited for another one with an intact store.

**Fix.** A replica also sets its store aside if all other voters run and report a damaged table. The snapshots then fail on that damage, and
the replicas salvage each other's ranges.

**Cost.** The shard is unavailable during the salvage. If the same range is damaged everywhere, it now stops at that time instead of at the
first read or compaction of the range.

**Test.** `TestUnreadDamageOnAllReplicasIsRepaired`.
