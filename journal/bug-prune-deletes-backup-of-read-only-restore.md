# `backup prune` deleted the backup of a restore without write access

**Found by** a review of [the restore's marker](bug-prune-deletes-backup-under-restore.md).

**How it showed.** A restore from a read-only mount was killed after its deletions. A prune on the writable path then deleted the backup, so the restore could not be repeated.

**Cause.** The restore ignored a failure to write its marker, and `prune` reads no cluster.

**Fix.** Such a restore fails before it fences, unless its slots are empty or already fenced by a restore. A lock would end with the killed process, and buckets have none.
Cost: replacing keys from a read-only or full location needs `--without-marker`, and pruning must then be suspended.

**Test.** `TestRestoreWithoutItsMarkerDeletesNoKey`. The known bug `prune_deletes_backup_without_marker` shows a prune that was not suspended.
