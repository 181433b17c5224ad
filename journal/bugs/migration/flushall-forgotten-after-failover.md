# `FLUSHALL` missed a moved slot without an error if a leader changed between the calls (partly fixed)

**Found by** the fix of a [move between two calls](flushall-misses-slot-between-calls.md).

**Symptom.** The destination was flushed, its leader changed, a slot moved to it, and the source was flushed. Both answered `OK`, and the keys remained.

**Cause.** Only the memory of the leader recorded a flush. A restart of the source likewise lost the list of the slots that had left it.

**Fix.** From cluster version 4 on, a flush commits its time and slots as a metadata record, which costs one more log entry. Only a leader reports it.
The source also consults its stored history of migrations. After a change of leader, the times come from two clocks, so events that are closer than their skew can be misordered.
Calls that are over 5 minutes apart still count as separate flushes.

**Test.** `TestFlushAllReportsAMovedSlotAfterBothShardsRestart`.

**Still open.** Below cluster version 4, a shard records and reports nothing. The known bug `flush_misses_moved_slot_during_upgrade` shows that.
Calls that are over 5 minutes apart have no script, because a script may take only that long. In one run with 305 s between them, both answered `OK` and the key remained; with 5 s the second failed.
