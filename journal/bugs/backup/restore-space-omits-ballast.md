# A restore passed its space check on a shared disk, deleted all keys and stopped

**Found by** an independent test of the fixes to restores.

**How it showed.** Four nodes with `--memory 2GiB` shared a file system that grew until the check passed. The restore then stopped at the reserve.

**Cause.** The predicted growth of a replica omitted its ballast files, which grow to a third of the reserve under writes. A node counts its own ballast as reserve, but not that of its neighbours.

**Fix.** The store predicts its growth and its spare space in one function, with both ballast files at their limits. Cost: on a shared disk, a small restore needs space for ballast that it may not allocate.

**Test.** `TestPredictedGrowthIncludesTheBallast`. The original case, on tmpfs, now restores at the first size that passes the check.
