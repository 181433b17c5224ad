# A change of the load on other slots refuses all writes to a moving slot

**Found by** reading the [estimate of the clients' queue](../../client-queue.md), and shown on separate processes that shared two cores.

**Symptom.** During a migration, one connection with pipelines of `GET` gave way to 80 connections with scripts, all on a slot that did not move. The moving slot had 8 writes a second,
and none took over 11 ms. Yet 80 of 107 were refused, which was every write until the migration ended. With `--on-divergence refuse`, it rolled back.

**Cause.** A lower rate with more commands in flight counted as a queue. Refusals could not restore the earlier rate, so the estimate grew without a bound.

**Fix.** The policy applies only if writes to the moving slots are a tenth of the commands. If the estimate exceeds 1.5 s, the current demand becomes the usual one.
Above that share, such a change of the load still costs the rollback, or refusals. Those end after a second in which they have never raised the rate above the earlier one.

**A first fix was worse.** It required the share in each sample, and gave up after a second without progress. On a saturated core, the longest write then took over 1.5 s in three of nine runs,
against 481 to 606 ms in three runs without it. Refusals dilute the share, and a real queue can grow for a second.

**Test.** `TestRefusalsEndIfTheShapeOfTheLoadHasChanged`.
