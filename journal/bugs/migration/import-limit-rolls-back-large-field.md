# An idle slot with one large field always rolled back under an import limit

**Found by** an independent test of migrations.

**Symptom.** With a limit of 1 MB/s and a hash field of 31 MiB, the migration failed with "the destination made no progress for 30s".

**Cause.** A chunk holds at least one record, and the destination waits for its whole cost before it commits it. The source counted that wait as a stall.

**Fix.** The destination reports the bytes that the limiter has admitted of a delayed chunk as staged bytes, which the source and the controllers already count as progress.
This covers the snapshot. The stream of changes has [its own fix](import-limit-rolls-back-large-change.md).

**Test.** `TestImportLimitMayDelayOneFieldBeyondTheStallTimeout`.
