# A second clean stop left no record once an attempt of recovery had failed

**Found by** an independent test of the fixes of restarts.

**How it showed.** Beside a dead machine, a node rebooted and could not reach its witness for 3 s. A second clean reboot soon after stopped the shard until `trust-disks`.

**Cause.** The stop waited for the resumption only if no attempt had ever failed.

**Fix.** It waits until the replica has resumed, or until an attempt that began after the stop has failed.

**Cost.** The stop of a replica that cannot use its record takes up to two attempts longer, and at most 8 s.

**Test.** `TestSecondCleanRebootResumesAfterAFailedAttemptOfRecovery` in `test/recovery`.
