# An import could not resume while its replica was down

**Found by** an independent test of imports, on real processes.

**How it showed.** The repeated command failed and suggested giving up, where a running importer waits.

**Cause.** Every start required a replica for each primary.

**Fix.** Only the first start does.

**Cost.** None.

**Test.** `TestImportOutlastsFailingAndAbsentReplicas` in `test/importexport`.
