# `FLUSHALL` succeeded on every shard although a slot had moved between two of the calls (partly fixed)

**Found by** the fix of a [move during one call](flushall-skips-moving-slot.md).

**Symptom.** The destination was flushed, a slot moved to it, and the source was flushed. Both answered `OK`, and the keys of the slot remained.

**Cause.** Each shard flushes what it owns, and neither knew of the other call.

**Fix.** A leader remembers its last flush and when it lost each slot. For a slot lost since its previous flush, it asks the new owner, through the new peer method `shard.last_flush`.
If that shard was flushed in the same interval without the slot, or does not answer, the reply is `UNKNOWNOUTCOME` and names the slots. Flushing the slot at its new owner instead could delete
keys that no client has asked to delete.

The protocol does not say which calls belong together. So calls count as one flush for 5 minutes, and the error also occurs if a complete
flush that ended at the destination is followed by a move and another flush. The record was at first only in memory, which [a change of leader lost](flushall-forgotten-after-failover.md).

**Test.** `TestFlushAllReportsASlotThatMovedBetweenTheCallsToTwoShards`. `TestFlushAllCoversExactlyTheOwnedSlotsInEveryPhase` contained this sequence, and now expects the error.
