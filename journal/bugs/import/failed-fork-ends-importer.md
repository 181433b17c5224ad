# A failed fork at the source ended the importer

**Found by:** an independent reading of the importer.

**Symptom:** The importer exited when a scripted source answered `PSYNC` with "BGSAVE failed".

**Cause:** That reply counted as a permanent refusal.

**Fix:** It is retried with the backoff of failed snapshots.

**Test:** `TestFailedForkIsRetriedAndShutdownEndsASnapshot`.
