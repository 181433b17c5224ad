# A second power failure made a replica forget that its log was torn

**Found by** an independent check of the recovery fixes.

**Symptom.** A log with an overwritten last block resumed, and the power failed before it had caught up. `trust-disks` then lost 26 of 200 keys.

**Cause.** The first write of a process starts a segment with an intact end, and the tear was known only in memory.

**Fix.** The metadata records the tear before any other write, and then the latest position of the voters. The log counts as torn until it reaches
that position. Earlier releases ignore the field.

**Test.** `TestTornTailIsRememberedUntilTheLogHasCaughtUp`.
