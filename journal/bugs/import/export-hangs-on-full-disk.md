# `export` hung on a full disk

**Found by** an independent test of the operator's tools.

**How it showed.** With a slot of 200 MB and 20 MB free, it neither failed nor obeyed SIGTERM.

**Cause.** Its temporary store waits for space, as a node's does.

**Fix.** After each MiB, the export checks that the unwritten data of the store fits.

**Test.** `TestExportFailsBeforeItsStoreWaitsForDiskSpace`.
