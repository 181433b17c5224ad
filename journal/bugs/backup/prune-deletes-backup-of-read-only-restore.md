# `backup prune` deleted the backup of a restore without write access (partly fixed)

**Found by** a review of [the restore's marker](prune-deletes-backup-under-restore.md).

**How it showed.** A restore from a read-only mount was killed after its deletions. A prune on the writable path then deleted the backup, so the restore could not be repeated.

**Cause.** The restore ignored a failure to write its marker, and `prune` reads no cluster.

**Fix.** In part. Such a restore deletes no key unless it has `--without-marker`, or repeats its own interrupted attempt. It still loads into empty slots, because a
read-only or full location must stay usable in a disaster. Cost: replacing keys from such a location needs `--without-marker`, and pruning must then be suspended.

The rest has no fix. A prune reads only the location, which is the same after such a restore as without one, and the restoring cluster may be any. A shared
file lock was considered and not built: it ends with the process, so it misses the interrupted restore, and a bucket has none.

**Test.** `TestRestoreWithoutItsMarkerDeletesNoKey`, and the expected failure `prune_deletes_backup_without_marker`.
