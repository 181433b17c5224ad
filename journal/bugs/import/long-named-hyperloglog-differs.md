# `import live --finish` reports a difference in an equal HyperLogLog with a long name (open)

**Found by** an independent test of long key names. `--repair` completes the import.

**Cause.** The name counts in `MEMORY USAGE`, so the key is compared in pages, and only the comparison of dumps knows equal sketches.

**Not attempted.**

**Test.** The known bug `import_of_long_named_hyperloglog_differs`.
