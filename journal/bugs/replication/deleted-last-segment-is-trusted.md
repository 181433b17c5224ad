# `trust-disks` resumed a log whose last segment was deleted or emptied

**Found by** a reading of the fix in `journal/bugs/replication/zeroed-last-segment-is-trusted.md`, and then shown on real processes.

**Symptom.** After a reboot, `trust-disks` resumed such a replica beside a lagging one. Neither had the writes of that segment.

**Cause.** The remaining segments were a valid earlier state of the log, and only the durability marker recorded a later one.

**Fix.** The file `last-sequence` holds the number of the last segment. It is overwritten in place after that segment's first batch is
synced and before the batch is acknowledged, so a crash can only leave it too low. A log that ends before it is stale. That now also applies
to a zeroed last segment, which `--accept-torn-logs` could resume. Earlier releases ignore the file.

**Cost.** One more `fdatasync` per segment, which has 32 MiB under load. If that file is lost together with the segment, the
directory equals an earlier state, which is a restored copy.

**Test.** `TestLogWithoutItsLastSegmentIsNotTrusted` failed before. `TestLostLastSegmentIsDetectedWithoutAMarker` covers an upgraded log.
