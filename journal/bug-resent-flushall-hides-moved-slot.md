# A resent `FLUSHALL` succeeds although a moved slot keeps its keys (open)

**Found by** an independent check of [the report of missed slots](bug-flushall-misses-slot-between-calls.md).

**Symptom.** The destination was flushed, a slot moved to it, and the reply to the source's `FLUSHALL` was lost. The client sent it again and got `OK`,
and the keys remained. A second client that flushes at the same time has the same effect.

**Cause.** The source looks for slots that it has lost since its previous flush, even if that flush has missed slots. So only one call reports them.

**Tried.** No fix was attempted. The manual says to repeat the command on every shard after a lost reply.

**Test.** The known bug `resent_flush_hides_moved_slot`.
