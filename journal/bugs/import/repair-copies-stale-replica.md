# `--repair` copied the data of an outdated replica

**Found by** an independent test of upgrades, on real processes.

**How it showed.** After one reset connection during the comparison, `--finish --repair` reverted 200 of 200 purchases and succeeded.

**Cause.** The comparison's router tried the replicas after a network error, and a standalone replica sends no redirect.

**Fix.** That router knows only the primaries.

**Cost.** None.

**Test.** `TestRepairNeverReadsAReplica` in `test/importexport`.
