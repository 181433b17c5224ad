# `force-recovery` accepted a replica with an empty directory

**Found by** an independent test of recoveries on real processes.

**Symptom.** Two replicas were down with intact disks. The command succeeded on the empty third, the shard served nil for every key, and the
other two exited at each start.

**Cause.** Only a log-only replica counted as lacking data, and a replica without a log is not log-only.

**Fix.** An empty survivor is accepted only if every listed replica answers and is empty too.

**Test.** `TestForcedRecoveryNeedsTheNewestCompleteData`.
