# `force-recovery` overwrote the newer store of a replica whose log was damaged

**Found by** an independent test of recoveries on real processes.

**Symptom.** The command refused on the replica with all 200 keys in its store, and succeeded on a lagging one.

**Cause.** It compared only the ends of the logs, so a store without a log counted as empty.

**Fix.** A report holds the applied index of a store without a log, and the comparison uses it.

**Test.** `TestForcedRecoveryNeedsTheNewestCompleteData` and `TestReportDescribesMissingTablesAndAStoreWithoutALog`.
