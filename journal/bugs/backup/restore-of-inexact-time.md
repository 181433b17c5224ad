# A restore omitted writes after most clocks had jumped

**Found by** the review of the commit timestamps. It was a documented limit.

**How it showed.** After a jump ahead and back, a restore to the present succeeded without the writes since the jump. A jump beyond the retention also pruned the archive.

**Cause.** Nothing recorded that the timestamps had left real time, so the reader took the skipped times for a period without changes.

**Fix.** The sequencer commits an inexact interval before the first such entry, and the archiver writes it before that entry's segment. The reader lists and plans without those times, and the pruner does not count them.
A gap would have needed no new file, but would have archived nothing for as long as the jump. So the log continues, and `--allow-inexact-time` reads it.
The record is a put in the metadata slot, which 0.5.0 applies and ignores, so it also protects during an upgrade.

**What remains.** A step below 5 s is within the promised skew. If most clocks are wrong from the start of all replicas, only their correction shows it, and only to nodes that run through it.
Until then the times are listed, and after an hour the pruner believes them.

**Cost.** One more listing for each read of the archive, and two log entries for each interval.

**Test.** `TestTimesAfterAJumpOfAllClocksAreRefusedUntilRealTimeCatchesUp` and `TestJumpOfAllClocksPrunesNothing` in `test/archive`; `TestReadingsOpenAndCloseInexactIntervals`.
