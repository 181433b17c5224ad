# A rejected large command kept its memory claim

**Found by** reading the code.

**Cause.** The claim was released only after a command that had been dispatched. So an idle connection could keep the shared pool or the lease.

**Fix.** It is also released when no input is left.

**Test.** `TestRejectedLargeCommandReleasesItsClaim` in `internal/server`.
