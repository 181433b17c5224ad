# A destination's follower counted no keys in a slot at its cutover

**Found by** an independent check of [the confirmation of foreign slots](starting-node-reports-imported-slot-empty.md).

In 6 of 60 migrations, the source and then a follower of the destination answered 0 to `CLUSTER COUNTKEYSINSLOT` for a slot with one key.

**Cause.** Between Handoff and Activate, the follower took the slot for another shard's. Only the leader asks the source.

**Fix.** A follower answers `UNAVAILABLE` for a slot that its shard imports.

**Cost.** That reply lasts for the whole import.

**Test.** `TestFollowerReportsNoEmptySlotBetweenHandoffAndActivate`.
