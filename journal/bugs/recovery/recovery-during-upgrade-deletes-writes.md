# A recovery that was forced during an upgrade served an old copy, and then deleted its writes

**Found by** an independent check of the recovery fixes. The repair of ownership had added the deletion.

**Symptom.** A survivor at cluster version 3 acknowledged a write to a slot that had moved. The write vanished when the destination returned.

**Cause.** Suspending a slot needs version 4, which the only voter committed just after its first leader term had skipped the suspension.

**Fix.** A forced generation starts at the version of the survivor's binary. The cost is that the other members must be upgraded before they rejoin.

**Test.** `TestForcedRecoveryStartsAtTheLatestVersion` replaces `TestForcedRecoveryKeepsTheCommittedVersion` (removed in 336d85cd), which pinned the cause.
