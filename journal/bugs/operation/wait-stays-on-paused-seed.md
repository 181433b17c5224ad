# A wait with a deadline stayed on a paused seed

**Found by** a run of CI. `TestMigrationCompletesWithoutItsSecondarySender` waited 90 s for a migration that had succeeded after 6 s.

**Cause.** The seed paused between its probe and its reply. A call has its own timeout only if its context has no deadline, so that call used up the whole wait.

**Fix.** Each poll of a wait has the call's timeout, after which the next seed is used.

**Test.** `TestWaitWithADeadlineLeavesASeedThatPausesAfterItsProbe` in `internal/operator/admin`.
