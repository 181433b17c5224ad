# A scan of one tag ended early if its slot moved and the source restarted

**Found by** an independent test of scans across migrations.

**How it showed.** `SCAN MATCH {t}*` returned 20 of 200 keys and the cursor 0.

**Cause.** A node forwarded the scan only if it remembered losing the slot, and it kept that in memory.

**Fix.** A cursor inside a slot that the shard does not own is always forwarded.

**Test.** `TestStartedTagScanFollowsItsSlotWithoutTheHistory`.
