# `backup prune` deleted the backup of an interrupted restore of tags

**Found by** an independent test of upgrades and restores, on real processes.

**How it showed.** After the prune, `--resume` failed, and 2,976 of 3,000 tags could not be restored.

**Cause.** Only a restore of slots wrote the marker `restoring-*`.

**Fix.** A restore of a list of tags writes it too. Its name depends on the tags, so the success of another restore does not remove it.

**Cost.** `--tags-file` needs `--without-marker` for a read-only backup.

**Test.** `TestInterruptedRestoreOfTagsKeepsItsBackupAndLaterRestores` in `test/archive`.
