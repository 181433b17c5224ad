# One large change under an import limit hid a failover of the destination

**Found by** an independent test of migrations.

**Symptom.** With a limit of 50 KB/s and one `HSET` of 20 MB, the destination's leader was paused and the limit removed. The migration was still `replicating` 120 s later.
Lowering the limit during a change of 1 MB rolled a healthy migration back.

**Cause.** The source computed the limit's delay when it sent the change, and [added it to its timeouts](../migration/import-limit-rolls-back-large-change.md). It learned nothing until the acknowledgement.

**Fix.** After 0.5 s the source repeats `BeginImport` on a second stream, which every release answers with its limit. Each answer from the same leader term counts as progress, until the
reported limits must have admitted the change. Without answers it reconnects within 15 s. A change that never commits is credited three times at most.

**Cost.** If only the first stream fails silently, the source still notices that only after the delay.

**Test.** `TestDelayedChangeDoesNotHideASilentLeader`, `TestLoweredImportLimitProlongsTheDelayOfAChange` and `TestDelayedChangeThatNeverCommitsRollsBack`.
