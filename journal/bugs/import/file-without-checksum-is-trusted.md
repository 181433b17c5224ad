# `import files` loaded a file that it could not check

**Found by** a review of the documented limits.

**How it showed.** A file saved with `rdbchecksum no` was imported without notice, and a flipped bit in a value became the value.

**Cause.** Like Redis, the reader took a stored checksum of 0 as a match.

**Fix.** The command refuses such a file before it changes anything, unless it has `--without-checksum`. No check can replace the missing one, because the damaged file is the valid file of other data.
A live import still accepts such a snapshot, because `--finish` compares every value.

**Cost.** A script that imports such files needs the flag.

**Test.** `TestFileWithoutAChecksumIsRefusedByDefault` in `test/importexport`.
