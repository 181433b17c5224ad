# A replica's `MASTERDOWN` ended an import

**Found by** an independent test of imports, on real processes.

**How it showed.** A replica lost its primary just before `PSYNC`, and the importer exited.

**Cause.** That reply was not among the transient ones.

**Fix.** The importer retries it.

**Cost.** None.

**Test.** `TestImportOutlastsFailingAndAbsentReplicas` in `test/importexport`.
