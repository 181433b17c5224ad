# The archive listed times that needed a deleted file

**Found by** a test on real processes.

**How it showed.** A restore refused a listed time.

**Cause.** The list came from the ends of the spans, and only a restore listed their segments.

**Fix.** Both use one function over the spans and the missing files. Each leader lists its own shard's files for a status.

**Cost.** A status lists every hour and base of the archive. A base of 0.5.0 has no count of its files, so only a restore finds one of its parts missing.

**Test.** `TestTimesThatNeedADeletedFileAreNotListed` in `test/archive`, and `TestListedTimesAreThoseThatRestoreAfterAnyDeletion` in `internal/node/changelog`.
