# Pruning deleted the base that replaced a damaged one

**Found by** a review of the documented limits.

**How it showed.** Once the horizon had passed a damaged base, or an incomplete one of 0.5.0, no time up to the next base was restorable.

**Cause.** The pruner reads no contents. A restore also refused the earlier base as soon as that preceded the horizon.

**Fix.** The pruner keeps the predecessor of each base that the horizon needs, and the log between them. A restore compares only its own time with the horizon.
Reading each base first was rejected: one leader would read all data of the cluster every day, and later damage would still lose the times.

**Cost.** One more base and one more interval of the log, which is an eighth with the default periods.

**What remains.** The earliest times are lost if both of the two earliest bases are damaged.

**Test.** `TestPruningKeepsTheBaseThatReplacesADamagedOne` in `test/archive`.
