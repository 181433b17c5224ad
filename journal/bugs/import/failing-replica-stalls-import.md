# One replica that could not save stalled an import

**Found by** an independent test of imports, on real processes.

**How it showed.** The importer asked it 6 times in 60 s, and the healthy replica never.

**Cause.** It always selected the first replica with an acceptable `INFO`.

**Fix.** After a failed snapshot it selects the next one.

**Cost.** None.

**Test.** `TestImportOutlastsFailingAndAbsentReplicas` in `test/importexport`.
