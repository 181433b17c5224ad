# A deleted segment left a shard unrestorable for up to a day, without a warning

**Found by** a test on real processes.

**How it showed.** `archive status` succeeded, and every restore to a later time was refused.

**Cause.** Only a restore listed the segments.

**Fix.** Each leader lists those of its open span every 30 minutes, and starts a new timeline if one is missing. Earlier spans, bases and contents are still not audited.

**Test.** `TestDeletedSegmentCausesANewBase` in `test/archive`.
