# `--finish` ignored writes that the source accepted while expiry times were restored

**Found by:** an independent test of import and export.

**Symptom:** It exited with 0 without 1,000 of 1,000 purchases.

**Cause:** The last check of the source preceded a pass over all keys.

**Fix:** The importer follows the source during that pass, and checks it again directly before the release.

**Test:** `TestFinishNoticesWritesAfterTheComparison`.
