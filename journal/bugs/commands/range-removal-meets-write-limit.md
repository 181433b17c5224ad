# `ZREMRANGEBYRANK` met the limit of 64 MB

**Found by** an independent test of the commands.

**Symptom.** Removing 100 members of 700 KB failed, whereas removing 129 succeeded.

**Cause.** Up to 128 members were deleted by name, whatever their size.

**Fix.** A range whose names exceed 8 MB is detached, as a longer one is.

**Test.** `TestEditsOfLargeElementsHaveNoWriteLimit`.
