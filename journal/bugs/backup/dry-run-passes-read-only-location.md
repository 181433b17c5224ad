# A dry run passed where the restore needed `--without-marker`

**Found by** an independent test of the operator's tools.

**Cause.** The dry run skipped the marker, and so never wrote to the location.

**Fix.** It runs the same step with another name, which no prune respects, and deletes that file.

**Cost.** A dry run on a read-only backup or archive needs `--without-marker`, like its restore.

**Test.** `TestDryRunFailsIfTheRestoreCannotWriteItsMarker` in `test/operations`.
