# A backup succeeded although it was not one instant

**Found by** a review of the documented limits.

**How it showed.** After three lost cuts, or beside a shard of 0.4.0, `slotkv backup` and `export live` exited with 0. The copy could hold a credit without the earlier debit, and only the backup's report said so.

**Cause.** The command fell back to a copy of each shard at its own instant.

**Fix.** It takes new cuts for `--stall-timeout`, and then fails. Below cluster version 5 it fails at once. `--without-cut` requests the fallback.

**Cost.** A backup of a cluster of 0.4.0 or earlier by the new command needs that flag, and its export needs `export backup`.

**Test.** `TestBackupNeverSucceedsWithoutACutByDefault` in `test/operations`, and `TestShardsWithReplicasOfThePreviousReleaseKeepBackupsAndRestores` in `test/e2e`.
