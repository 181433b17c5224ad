# Redis refused the `DUMP` of a hash that once had a field expiry

**Found by:** an independent test of import and export.

**Symptom:** After `HEXPIRE` and `HPERSIST`, Redis answered `RESTORE` with "DUMP payload version or checksum are wrong".

**Cause:** The encoding was chosen by a lower bound of the fields' expiry times, which `HPERSIST` and `HDEL` do not clear.

**Fix:** If that bound is set, the fields decide, at the cost of up to one more pass over them. A hash that still has a field expiry keeps Valkey's
encoding, because the two products share none.

**Test:** `TestDumpOfAHashIsPortableOnceNoFieldExpires`.
