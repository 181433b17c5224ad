# No earlier base replaced a base of release 0.5.0 that lacked a file

**Found by** an independent test of the fixes of the archive.

**Cause.** Such a base has no file count, so only reading it shows the loss. A restore replaced a base only after a read had found damage, not after it had found no file.

**Fix.** A missing file counts as damage of its base.

**Cost.** None.

**Test.** `TestEarlierBaseReplacesAnIncompleteOneWithoutAFileCount` in `internal/node/changelog`.
