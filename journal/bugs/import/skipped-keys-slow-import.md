# `--skip-unsupported` took minutes for a snapshot with 40,000 skipped keys

**Found by** an independent test of imports.

**Cause.** The importer synced its state file for [each new slot of a skipped key](release-omits-skipped-writes.md), up to 16,384 times.

**Fix.** It collects the slots, and saves them after the check of a snapshot, before a checkpoint of the stream, and after a comparison. A write that the destination rejects is still saved at once, because its slot's marker passes it.

**Cost.** None.

**Test.** `TestSkippedKeysShareOneWriteOfThePlan`.
