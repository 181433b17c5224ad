# `trust-disks` resumed a log whose whole last segment was zeroed

**Found by** a reading of the fix in `journal/bugs/replication/overwritten-last-block-is-trusted.md`.

**Symptom.** In a test, the log opened as intact without the entries of that segment.

**Cause.** A file that is prepared for the next segment held only zeros too.

**Fix.** A prepared file starts with a header of sequence number 0, in the write that fills it, and earlier releases take it for a recycled file. A file of
zeros after a segment of 0.4.0 makes the log torn. For a segment that is deleted or has length 0, see `journal/bugs/replication/deleted-last-segment-is-trusted.md`.

**Test.** `TestZeroedLastSegmentDiffersFromAPreparedFile` and `TestZeroedLastSegmentResumesOnlyIfTornLogsAreAccepted`.
