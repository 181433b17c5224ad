# `backup prune --delete-incomplete` deleted a backup that had just succeeded

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** The backup completed while prune deleted older ones. Both commands exited with 0.

**Cause.** Prune deleted by its first listing, and the backup never looked for prune's marker.

**Fix.** Prune writes the marker and then reads the manifest; the backup writes the manifest and then reads the marker. Prune deletes only what is expired and
unneeded in both listings, reads each ID again before it changes a backup, and does not count a marked backup.

**Test.** `TestPruneAndACompletingBackupNoticeEachOther`.
