# A follower whose disk hung stayed ready and raised no warning

**Found by** an independent test of the operator's tools on real processes. 15,000 entries behind, `/readyz` was 200 and `status` had no warning.

**Cause.** Readiness used the follower's own commit index, which stops with its disk. No warning covered lag.

**Fix.** Each readiness check of a follower asks its leader for the commit index; if the leader does not answer in 1 s, it uses its own.
The controller warns if a heartbeat is more than 10,000 entries behind the leader's previous one.

**Test.** `TestReadinessUsesTheCommitIndexOfTheLeader` and `TestLaggingReplicaRaisesAWarning`.
