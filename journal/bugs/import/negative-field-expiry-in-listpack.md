# A negative field expiry in Redis's compact hash encoding was accepted

**Found by:** an independent reading of the importer.

**Symptom:** The decoder returned the negative time as an expiry.

**Cause:** `readListpack` did not check the range.

**Fix:** Such a payload or file is malformed.

**Test:** `TestNegativeFieldExpiryInAListpackIsMalformed`.
