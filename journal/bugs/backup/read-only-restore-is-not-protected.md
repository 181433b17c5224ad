# `backup prune` deleted the backup of a restore that had no write access to it (partly fixed)

**Found by** a developer, by reading the code.

**How it showed.** A restore from a read-only mount was killed after its deletions. A prune on the writable path deleted the backup, and the repetition failed.

**Cause.** The marker in the backup is all that a prune can learn of a restore.

**Fix** and **test.** See [the later entry](prune-deletes-backup-of-read-only-restore.md).
