# A forced source never served slots that were moving to a shard of release 0.3.0

**Found by** reading the code.

**How it showed.** The upgraded survivor had missed the start of the migration. After 90 s the migration was still active, and its slots were suspended.

**Cause.** The suspension lasts until the import has ended, and the source aborts no export of suspended slots. Only a destination of 0.4.0 discards such an import by itself.

**Fix.** The source sends the Discard, once the destination has listed the import and a confirmed leader has no record of the export.

**Test.** `TestForcedSourceEndsItsMigrationToRelease030` (removed in 89e9f385).
