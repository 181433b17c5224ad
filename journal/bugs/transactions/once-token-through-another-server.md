# A `ONCE` token that had passed through another server gave `WRONGTYPE`

**Found by:** an independent test of import and export.

**Symptom:** After `DUMP` and `RESTORE` to Valkey and back, the retry failed instead of returning the first reply.

**Cause:** Only the encoding of its length marked the string as a token, and the other server encodes it anew.

**Fix:** `ONCE` accepts a string that has the token prefix and a valid token after it. `RESTORE` does not convert it, so a user's string with that
prefix stays a string.

**Test:** `TestOnceReplaysATokenThatBecameAString`.
