# `backup prune` deleted the backup that a restore was loading

**Found by** an independent test of the operator's tools.

**How it showed.** The operator saved the present state and restored the oldest backup. A scheduled prune deleted that one after the keys were gone.

**Cause.** A restore recorded nothing that `prune` reads.

**Fix.** Before its first deletion, a restore writes a marker into the backup and reads the manifest again. It removes the marker when it has succeeded.
Costs: `prune` lists each backup's files, and an abandoned restore keeps its backup until the marker is deleted. A restore without write access [deletes no key](prune-deletes-backup-of-read-only-restore.md).

**Test.** `TestPruneKeepsABackupUntilItsRestoreHasSucceeded`.
