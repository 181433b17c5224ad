# A burst just before a move disabled the limit of the client queue

**Found by** logging each sample of the [estimate](../../client-queue.md) on a saturated core. Some runs refused nothing, and had direct writes of 1.3 to 4.3 s.

**Cause.** The usual number of commands in flight was that of the last 500 ms. In both traced runs, a burst had raised it to about all of the client's 1,024, so it could not rise by the required 40%.

**Fix.** The usual demand is the median of the last five intervals. Three runs at 85% of the closed-loop rate then had 283 to 432 ms. The three alternating runs without it had no such miss either, so only the test shows the gain.

**Test.** `TestBurstBeforeAMigrationHidesNoClientQueue`.
