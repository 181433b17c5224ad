# `FLUSHALL` missed a moved slot if its source restarted after 128 further migrations

**Found by** an independent check of [the stored record of flushes](flushall-forgotten-after-failover.md).

**Symptom.** The destination was flushed and got a slot. The source moved 130 other slots, restarted and was flushed. Every shard answered `OK`, and a key remained.

**Cause.** After a restart, the source knows the slots that have left it only from its history, which holds 128 migrations.

**Fix.** From cluster version 4 on, the ownership state has one more record: the slots of all successful migrations that the history has dropped, and the time of the last.
While that time is in the interval, a flush asks the owners of all those slots.

**Test.** `TestFlushAllReportsAMovedSlotThatTheHistoryHasDropped`.
