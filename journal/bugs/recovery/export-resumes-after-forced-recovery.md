# An export that resumed after a forced recovery skipped new writes

**Found by** an independent check of the recovery fixes; release 0.3.0 has it too.

**Symptom.** The migration reported success, and 45 of 150 writes that were acknowledged after the recovery were gone.

**Cause.** The stream resumed at the destination's cursor, an index of the lost log. The cutover compares only counts, which can match.

**Fix.** The first leader of a generation aborts every live export. If the survivor lacks even the start of an export, it asks the
destination before it begins one, and aborts a migration that is known there. So a shard that has had a forced recovery begins an export
only once the destination answers.

**Test.** `TestExportDoesNotResumeAfterAForcedRecovery` failed before.
