# A source whose reads stalled did not roll back after a change of leader

**Found by** an independent test of the [fix for stalled estimates](stalled-estimate-blocks-rollback.md), with blocked table reads on all three replicas.

**Cause.** A leader term began by reading the inexact intervals from the store, on the apply goroutine. So no entry applied, and no export started its timer.

**Fix.** The shard keeps that value in memory. It reads it when it opens and after a snapshot.

**Cost.** The apply compares the keys of each entry's metadata.

**Test.** `TestLeaderTermTakesTheInexactIntervalsFromMemory` in `internal/shard`.
