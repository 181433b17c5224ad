# `SCAN` and `KEYS` on the new owner omitted a slot between `Handoff` and `Activate`

**Found by** an independent test of migrations.

**Symptom.** Right after `MOVED`, the named node listed none of the 50 keys of a hash tag, in 6 of 10 cutovers.

**Cause.** Only requests with a slot waited for an import. Commands that cover the shard visited the slots that it already owned.
They also omitted the slots that a forced recovery had suspended.

**Fix.** `SCAN`, `KEYS`, `DBSIZE`, `CLUSTER SLOT-STATS`, and a `RANDOMKEY` that has found no key, ask the source of each import in their range whose snapshot is complete,
and commit its outcome if it has one. That costs one round trip for each page while changes are streamed, and none during the copy.
They fail with `UNAVAILABLE` if that source does not answer within 450 ms, or if a slot in their range is suspended.

**Test.** `TestShardCommandsCoverASlotBetweenHandoffAndActivate`, `TestShardCommandsFailIfTheSourceOfACopiedSlotIsDown` and `TestForcedSourceSuspendsTheSlotsOfAnUnreportedMigration`.
