# One of 28 restores after `force-recovery` differed from a model (not reproduced)

**Found by** an independent test of the fixes, whose record of that restore is lost. It seemed to lack a write that the recovery had discarded.

**Attempt.** `TestEveryListedTimeAroundAForcedRecoveryIsExact` in `test/archive` increments a counter at random times around the loss of two replicas, with a paused or a restarted survivor,
and restores the time after each acknowledgement that the archive lists. All restores of 24 runs were exact.

**Likely cause.** A time after the recovery has the state that the cluster then served, which lacks the discarded writes. A model that only adds acknowledged writes expects them.
A time before it is in the old timeline, in the gap, or inexact.
