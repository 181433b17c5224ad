# A running `backup prune` expired the backup of a restore that began meanwhile

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** The restore was killed after its deletions, and its repetition found no manifest.

**Cause.** The prune looked for restore markers only before it checked the newest backup.

**Fix.** The prune writes `expired` and then looks for the marker; the restore writes the marker and then looks for `expired`.
Cost: if both notice each other, or a prune is killed between its two steps, a restore of slots is refused until the operator deletes `expired`.

**Test.** `TestRunningPruneAndARestoreNoticeEachOther`.
