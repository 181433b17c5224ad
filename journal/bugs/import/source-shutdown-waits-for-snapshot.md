# The source's `SHUTDOWN` waited for the importer's snapshot

**Found by:** an independent test of import and export.

**Symptom:** It took the whole `shutdown-timeout` of 10 s.

**Cause:** The importer disconnected only once it had received the whole stream.

**Fix:** It also closes a link whose snapshot is unfinished.

**Test:** `TestFailedForkIsRetriedAndShutdownEndsASnapshot`.
