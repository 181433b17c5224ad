# A restore to a time lacked the required watches set since the last base

**Found by** a test on real processes.

**How it showed.** A new cluster had no pattern after the restore.

**Cause.** Only bases hold the catalog.

**Fix.** Each shard renews the base of one slot after a change.

**Test.** `TestNewClusterGetsTheRequiredWatchesThatFollowedTheBase` in `test/archive`.
