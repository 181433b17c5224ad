# `force-recovery` accepted a survivor that lacked imported tables

**Found by** an independent test of recoveries on real processes.

**Symptom.** The survivor was still fetching the tables of a migration. After the recovery it asked the empty replicas for them forever, and
commands on those slots hung.

**Cause.** A report did not say that a replica is incomplete.

**Fix.** It does now, and such a survivor is refused. Its later log no longer blocks a complete replica.

**Test.** `TestForcedRecoveryNeedsTheNewestCompleteData` and `TestReportDescribesMissingTablesAndAStoreWithoutALog`.
