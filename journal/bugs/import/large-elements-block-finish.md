# One hash with large values made `--finish` fail every time

**Found by:** an independent test of import and export.

**Symptom:** With 1,000 values of 75 kB, it failed with "reply exceeds 64 MB", and named no key.

**Cause:** Only their element count bounded the pages of the comparison.

**Fix:** Pages of hashes and sets are bounded by bytes, and a page of a stream is halved until its reply fits. Errors name the key.

**Test:** `TestCollectionsWithLargeElementsAreCompared`.
