# `FLUSHALL` misses a moved slot if its source restarts after 128 further migrations (open)

**Found by** an independent check of [the stored record of flushes](bug-flushall-forgotten-after-failover.md).

**Symptom.** The destination was flushed and got a slot. The source moved 130 other slots, restarted and was flushed. Every shard answered `OK`, and a key remained.

**Cause.** After a restart, the source knows the slots that have left it only from its history, which holds 128 migrations.

**Tried.** No fix was attempted.

**Test.** The known bug `flush_misses_slot_beyond_history`.
