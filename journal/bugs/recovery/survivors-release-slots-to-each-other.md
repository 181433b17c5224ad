# Two forced survivors deleted both copies of their slots

**Found by** an independent test of the repair of ownership, which had caused it.

**How it showed.** Slots were moving back to a shard whose survivor had missed their departure, when three shards lost their majority. Both shards released the slots to each other, and all 3,051 keys were deleted.

**Cause.** The aborted migration gave both copies its epoch, and each shard took the other's equal epoch for a handoff.

**Fix.** An equal epoch confirms another owner only if that shard has completed the import of that epoch. That kept both copies, but neither was served. So a `Discard` also leaves the epoch of an owned slot unchanged, and the newer copy wins.

**Test.** `TestEqualEpochConfirmsAnOwnerOnlyWithItsCompletedImport` and `TestDiscardDoesNotMakeAnOwnedCopyNewer`.
