# A restore to a time lacked the required watches set since the last base

**Found by** a test on real processes.

**How it showed.** A new cluster had no pattern after the restore.

**Cause.** Only bases held the catalog. The first fix renewed a base after each change, which left some seconds without it.

**Fix.** Segments hold each change of the catalog at its commit timestamp.

**Cost.** A block of its own in the segment, which 0.5.0 skips.

**Test.** `TestNewClusterGetsTheRequiredWatchesOfItsTime` in `test/archive`.
