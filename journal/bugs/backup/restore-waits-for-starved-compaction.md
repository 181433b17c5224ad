# A repeated restore on a full disk never ended

**Found by** one run of `TestRestoreStopsAtTheDiskReserveAndCanBeRepeated`. After the restore had cleared the slots, two replicas repeated a compaction that lacked a few kilobytes for ten minutes, and the restore waited for them.

**Cause,** from the log and Pebble's source. The restore waits for a manual compaction of the cleared slots. Pebble picks its own compactions first, and repeats one that fails, so the manual one never started.
A checkpoint excises the slots that it empties, but only large ranges, and this restore's ranges were emptied by several checkpoints.

**Fix.** Before that compaction, the store excises all ranges of empty slots that fill a table. That needs no space, and cancels the compactions that overlap them.
That does not cover scattered slots, or a slot that keeps its fence. So the wait also ends after five compactions in a row have failed, unless a running one has outlasted them.
The restore then loads, or fails after `--stall-timeout` with the error of a full disk.

**Test.** `TestSlotsThatSeveralCheckpointsHaveEmptiedAreFreedWithoutACompaction` and `TestCompactionOfDeletedDataEndsWhileAnotherKeepsFailing`.
