# `import release` did not name the writes that an earlier run had skipped

**Found by** reading the fixes to `import release`.

**Cause.** `--skip-unsupported` reported a key only in the output of its own run, and the release starts after that run's checkpoint.

**Fix.** The import's state file gets the key's slot before the import passes the write, and the release names those slots. A skipped command without a key counts for all slots.

**Cost.** One write of the state file for each such slot.

**Test.** `TestReleaseNamesTheSlotsOfWritesThatAnEarlierRunHasSkipped` in `test/importexport`.
