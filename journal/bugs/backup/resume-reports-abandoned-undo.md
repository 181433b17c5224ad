# A resumed restore reported an undo time that its first attempt had given up

**Found by** reading, and shown on real processes by an independent test of the operator's tools.

**How it showed.** A restore of tags was interrupted after `archive stop`, and resumed after `archive start`. Its undo time lay in the gap.
In the simulator, a first attempt with one shard's clocks ahead gave an undo time after the other shard's first restored tag.

**Cause.** `--resume` took the undo time from the start time in its ID, which did not say whether that was one.

**Fix.** One bit of the ID says so. If it is set, the command also [verifies that time](undo-is-not-verified.md).

**Cost.** 23 bits instead of 24 identify the backup.

**Test.** `TestResumedRestoreReportsNoUndoTimeThatItsFirstAttemptLacked` in `test/archive`.
