# A repeated `import live --finish` failed while values above 64 KiB expired

**Found by** an independent test of the operator's tools. Each repetition failed with `ERR unknown command`, followed by the name of a key.

**Cause.** A paused source answers `TYPE` with `none` for an expired key, but `MEMORY USAGE` with its size. The comparison read it in pages, and had no command for that type, so the key's name took the command's position.

**Fix.** A key that is absent on both sides is not compared.

**Test.** `TestLargeKeyThatHasExpiredOnBothSidesIsEqual` in `internal/operator/importer`.
