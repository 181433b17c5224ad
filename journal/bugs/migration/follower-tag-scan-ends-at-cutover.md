# A `SCAN` of one hash tag on a follower ended early at a cutover

**Found by** an independent test of migrations.

**Symptom.** A scan that began before the move ended with 20 or 30 of 50 keys.

**Cause.** The follower had not applied `Handoff`, so it forwarded the page to its own leader. That held it through the cutover, and then omitted the lost slot.

**Fix.** The leader checks a forwarded page as it checks those of its own clients, and passes it to the new owner.

**Test.** `TestForwardedTagScanFollowsASlotThatTheLeaderHasLost`. The original script also counts scans whose first page runs after the move, which is the open bug
`tag_scan_on_former_owner_is_empty`. A copy that ignores those fails without the fix, and passes with it.
