# On a full backup disk, `backup prune` deleted the backup that a restore was loading

**Found by** an independent check of [the fix for a prune on a full disk](prune-fails-on-full-disk.md), whose regression it was. No release had it.

**How it showed.** A restore into empty slots failed and could not be repeated, because a prune had deleted its backup.

**Cause.** The prune's marker had become empty, but that of the restore still needed a block. A restore into empty slots continues without it.

**Fix.** Both markers are empty.

**Test.** `TestRestoreMarkerNeedsNoDiskBlock`.
