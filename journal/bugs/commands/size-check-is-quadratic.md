# One `ZADD` of 6 MB blocked its hash tag for over nine minutes

**Found by** an independent test of the request path.

**Cause.** `CheckEffectSize` follows each member. Once the effects with their replaced pages exceeded 64 MB, each call passed over all writes to measure what would remain. `ZREM`, `XACK` and `XCLAIM` had the same loop.

**Fix.** The write set marks each replaced write once, so a measurement examines only the writes since the last one. A command whose buffer passes 96 MB compacts its own writes.
A compaction for each megabyte, as `BITFIELD` has, would copy up to 64 MB each time.

**Cost.** None below 64 MB of writes.

**Test.** `TestSizeCheckAfterEachWriteIsLinearAndBoundsTheBuffer` and `TestIncrementalMeasurementEqualsAFullPass`.
