# A replicated `MSETEX ... EXAT` stopped a live import

**Found by:** an independent test of import and export.

**Symptom:** The importer reported the command of Redis 8.8 as having a relative expiry time.

**Cause:** It expected every expiry time in milliseconds.

**Fix:** It converts `EXAT` to `PXAT`.

**Test:** `TestAbsoluteExpiryInSecondsIsDeferred`.
