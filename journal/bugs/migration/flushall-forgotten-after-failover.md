# `FLUSHALL` missed a moved slot without an error if a leader changed between the calls (partly fixed)

**Found by** the fix of a [move between two calls](flushall-misses-slot-between-calls.md).

**Symptom.** The destination was flushed, its leader changed, a slot moved to it, and the source was flushed. Both answered `OK`, and the keys remained.

**Cause.** Only the memory of the leader recorded a flush. A restart of the source likewise lost the list of the slots that had left it.

**Fix.** From cluster version 4 on, a flush commits its time and slots as a metadata record, which costs one more log entry. Only a leader reports it.
The source also consults its stored history of migrations. [A later fix](slow-flushall-misses-moved-slot.md) covers the skew of clocks, and calls that are minutes apart.

**Test.** `TestFlushAllReportsAMovedSlotAfterBothShardsRestart`.

**Still open.** Below cluster version 4, a shard records and reports nothing. The known bug `flush_misses_moved_slot_during_upgrade` shows that.
