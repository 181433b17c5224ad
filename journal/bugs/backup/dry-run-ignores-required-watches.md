# A dry run passed although the required watches made the restore fail

**Found by** an independent test of the fixes of backups. No release had it.

**Cause.** Only the restore itself checked that the patterns of the backup and of the cluster are at most 64 together.

**Fix.** The dry run takes the same step, without the change.

**Cost.** One more request to the controllers, if the backup has patterns.

**Test.** `TestDryRunChecksTheRequiredWatchesAndAddsNone` in `test/control`.
