# A restore replaced data although its undo was damaged or never archived

**Found by** reading [an earlier fix](undo-time-lies-in-gap.md), and then shown on real processes.

**How it showed.** With a truncated segment after the restored time, a restore succeeded and its undo failed, so the replaced writes were lost.
Without any fault, the archive ended 1.2 s before the undo time when the command returned, so a loss of the shard's log would have taken it.
An independent test of the fixes found a third way: an audit of over 5 s counted as one without losses, so a deleted segment went unnoticed.
It also found a fourth: a slot left its shard and returned during an outage of the archive, and had a gap in between.

**Cause.** The command predicted its undo from listings and from the shards' reports. It read no file of it, and deleted keys before the next segment.

**Fix.** It has the owners write a segment at once (`archive.flush`), waits until the archive has the present, and reads that time like a dry run. A failure refuses the restore.
After the fences it waits in the same way for the undo time, and removes them if that fails. `--allow-inexact-time` and `--resume` continue without an undo time.

Tags have no fence. A wait between their undo time and their writes would let the undo miss the clients' writes of that wait.
So the command waits after the writes, and reports a [warning](undo-of-tags-omits-writes-during-check.md) if the archive lacks the undo time.

**Cost.** The check reads twice as much. A restore of one key as all slots took 2.6 s instead of 1.1 s (one run each). Slots are fenced for about 0.3 s longer, and for up to 5 s on nodes of 0.5.0, which lack the method.
A restore is refused while the nodes cannot write the archive, or if `--dir` is a copy of the running archive.

**What remains.** A file can be damaged after its last read, which [no check excludes](damaged-base-blocks-its-times.md).

**Test.** `TestRestoreWhoseUndoNeedsADamagedSegmentIsRefused`, `TestUndoTimeIsArchivedBeforeTheFirstDeletion`, `TestGapBeforeTheFenceRefusesARestoreOfSlots`,
`TestRestoreOfASlotThatLeftAndReturnedDuringAnOutageIsRefused`,
`TestInterruptedWaitForTheUndoTimeRemovesTheFences` and `TestGapDuringARestoreOfTagsReplacesTheUndoTimeByAWarning` in `test/archive`.
The slow audit has no test of its own. One that paused the nodes during the audit passed without the fix too.
