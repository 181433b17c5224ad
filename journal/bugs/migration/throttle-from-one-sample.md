# An occasional large write started a throttle of a few writes per second

**Found** by an independent test of migrations. At 7% of the import limit, an `HSET` of 5,000 fields every 2 s throttled the slot to 17 writes/s.

**Cause.** The capacity, in transactions, came from the first batch of one tick, and the debt at that rate outlived it.

**Fix.** The cost in keys and bytes is summed over the window, and must exceed the limit in each half. The stream diverges only if transactions and bytes agree. The budget counts
bytes alone, and its debt follows the rate.

**Test.** `TestOccasionalLargeWriteDoesNotDiverge`, `TestHigherRateShortensTheDebt`.
