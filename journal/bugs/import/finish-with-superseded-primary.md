# `--finish` succeeded against a standalone primary that had been replaced

**Found by:** an independent test of import and export.

**Symptom:** With the promoted replica unreachable, it exited with 0 without 1,000 of 1,000 purchases.

**Cause:** The failures of the other `--source` nodes were discarded once one primary had answered.

**Fix:** `--finish` requires that every other listed node answers as a replica. A node that is permanently down must be removed from `--source`, which
`TestWritesThatTheSourceLostAreRemoved` now does.

**Test:** `TestFinishRefusesASourceThatDoesNotAnswer`.
