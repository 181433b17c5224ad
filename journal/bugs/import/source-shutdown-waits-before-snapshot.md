# The source's `SHUTDOWN` waited for an importer whose snapshot had not started

**Found by:** an independent test of the fixes to import and export. The case of a resumed import was found by reading.

**Symptom:** While a `BGSAVE` delayed the reply to `PSYNC`, `SHUTDOWN` took 10.1 s.

**Cause:** The importer could close a link only after `FULLRESYNC`. A resumed import also waited for last writes that the backlog could no longer supply.

**Fix:** It can close a link from its connection on, and waits for the last writes only if it is streaming or the backlog has its offset.

**Test:** `TestShutdownEndsTheWaitForTheReplyToPsync`.
