# An unverified store of an earlier release gave out its data

**Found by** an independent test of replication and disks, and by the simulation once it had a store that had really diverged.

**Symptom.** A follower that had lost overwrites sent the snapshot of a migration before its verdict, and 24 of 48 keys kept their old values for good. It also wrote backups and the bases of an archive.

**Cause.** Only Raft knew of the state. The simulated stores were all intact, so nothing showed who else reads a store.

**Fix.** A snapshot records whether its store was verified. The two places that open one for copying, `openStager` and `readPinned`, refuse it otherwise, and their callers turn to another replica.
A preload skips such a store, because a missing page made its dry run panic.

**Cost.** A shard without any verified store has no migration and no backup until its verdict.

**Tests.** `TestCopyOfAnUnverifiedStoreConfirmsNothing`, and the profile "diverged store" with five mutants.
