# `import live --finish` reports a difference in an equal HyperLogLog with a long name

**Found by** an independent test of long key names. `--repair` completes the import.

**Cause.** The name counts in `MEMORY USAGE`, so the key is compared in pages, and only the comparison of dumps knows equal sketches.

**Fix.** The first page of a string is compared as a sketch too. Subtracting the name from `MEMORY USAGE` would depend on the rounding of the source's allocator.

**Cost.** None.

**Test.** `TestEqualHyperLogLogWithALongNameIsNoDifference` in `test/importexport`.
