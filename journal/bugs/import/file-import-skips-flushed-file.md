# A repeated `import files` skipped a file whose keys had been flushed

**Found by:** an independent test of import and export.

**Symptom:** It exited with 0 with 150,502 of 151,000 keys.

**Cause:** One key in slot 0 marked a file as loaded, even while other files failed, and outlived a `FLUSHALL` of another shard.

**Fix:** Until all files are loaded, only the markers of each slot count. A run that resumes after that checks that the keys exist, and otherwise
names them and fails.

**Test:** `TestResumedFileImportNoticesDeletedKeys`.
