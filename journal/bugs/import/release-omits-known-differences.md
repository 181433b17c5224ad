# `import release` omitted the differences that `--finish` had found

**Found by** a review of the release, and shown by its test.

**How it showed.** After a failed comparison, the release named none of the slots that differed.

**Cause.** The result of a comparison was not saved.

**Fix.** The plan keeps those slots until the next comparison or a restart of the import, and the release names them.

**Cost.** None.

**Test.** `TestReleaseNamesTheSlotsThatDifferedAtAFailedFinish` in `test/importexport`.
