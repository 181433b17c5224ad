# A restore without its marker deleted the keys that an interrupted restore had only fenced

**Found by** an independent check of [the earlier fix](prune-deletes-backup-of-read-only-restore.md). `backup prune` then deleted the second restore's backup. Repeating the first restore still worked.

**Cause.** `reserveBackup` took fenced slots to have no keys to lose, whichever backup had fenced them.

**Fix.** Only the fences of the same backup and the same `--slots` count, so that an interrupted restore can still be repeated. Cost: switching to another
read-only backup after an interrupted restore needs `--without-marker`.

**Test.** `TestRestoreWithoutItsMarkerKeepsKeysFencedForAnotherBackup`.
