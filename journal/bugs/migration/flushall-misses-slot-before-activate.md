# `FLUSHALL` succeeded on both shards between `Handoff` and `Activate`, and the slot kept its keys

**Found by** an independent test of migrations.

**Symptom.** Both shards were flushed at once during a cutover. Both answered `OK`, and a key remained.

**Cause.** Neither shard owned the slot. The destination ignored its imports, and the source learned only of flushes that had ended.

**Fix.** The destination [resolves its imports](scan-omits-slot-before-activate.md) before the flush, and again after it has recorded the flush.
So either it notices the handoff, or the source finds the record. The reply is `UNKNOWNOUTCOME` if the source does not answer, or a slot is suspended.

**Test.** `TestFlushAllCoversExactlyTheOwnedSlotsInEveryPhase` expected the key to survive in that phase, and now expects the destination to delete it.
