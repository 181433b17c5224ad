# A failed backup named only a dead replica, and not the cause on the running one

**Found by** `TestCopyOfAnUnverifiedStoreConfirmsNothing`, in one schedule, since [a backup fails without a cut](backup-succeeds-without-cut.md).

**Cause.** A lost cut returned the error of the replica that had failed last.

**Fix.** It has the last error of each replica.

**Cost.** None.

**Test.** That test, with several seeds.
