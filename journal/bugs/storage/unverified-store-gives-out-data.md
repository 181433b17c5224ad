# An unverified store of an earlier release gave out its data

**Found by** a review of the [comparison of stores](../backup/truncated-manifest-undoes-unmarked-restore.md), and by the simulation once it had a store that had really diverged. No release had the comparison.

**How it showed.** A follower that had lost keys sent the snapshot of a migration before its verdict, and the destination lost those keys: 3 of about 25 schedules. It could write a backup too.
A leader served after 10 s although its store differed from the only other one. A salvage used a store of 0.2.0 that 0.4.0 had refused.

**Cause.** Only Raft knew of the state. The simulated stores were all intact, so nothing showed who else reads a store.

**Fix.** Migrations, backups and salvages refuse such a store. A leader has no fallback any more, except for the only copy of a store that 0.4.0 would have served without a check.
A preload skips it, because a missing page made its dry run panic.
An unverified leader also keeps its log, or the replica that could decide would need a snapshot. A follower can be the only copy too: beside a leader without a store, it used to wait forever.

**Tests.** The profile "diverged store" with five mutants, `TestTwoStoresThatDifferWaitForTheThird` and `TestOnlyStoreOfRelease020NeedsAForcedRecovery`.
