# A damaged `horizon.json` blocked every restore

**Found by** an independent test of the archive on real processes.

**How it showed.** After one flipped bit, restores, `archive status`, `archive start` and pruning failed for good.

**Cause.** Every reader failed on the file, also the only one that replaces it.

**Fix.** A damaged horizon counts as absent. The audit keeps pruned times from being listed until the pruner has written it again.

**Cost.** None.

**Test.** `TestDamagedHorizonBlocksNoRestoreAndIsReplaced` in `test/archive`.
