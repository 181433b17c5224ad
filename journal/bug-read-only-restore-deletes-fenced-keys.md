# A restore without its marker deletes the keys that an interrupted restore has only fenced (open)

**Found by** an independent check of [the earlier fix](bug-prune-deletes-backup-of-read-only-restore.md). `backup prune` then deleted the second restore's backup. Repeating the first restore still worked.

**Cause.** `reserveBackup` takes fenced slots to have no keys to lose, whichever backup has fenced them.

**Fix.** None was tried yet.

**Test.** The known-bug script `read_only_restore_deletes_fenced_keys`.
