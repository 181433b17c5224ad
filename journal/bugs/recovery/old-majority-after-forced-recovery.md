# An old majority that is cut off serves after `force-recovery`, which no protocol can avoid (open)

**Found by** the design of fencing (`fencing.md`), and then an independent test of recoveries on real processes.

**Symptom.** The two replicas that were given up start again while the survivor and all controllers are unreachable. They serve old values,
and acknowledge writes that are discarded when they are fenced.

**Cause.** They were silent during the recovery, so their disks hold no trace of it, and now they reach nobody who knows of it. Their state
and their messages are exactly those of two replicas that restart while the third and the controllers are merely down.

**Fix.** None is possible while two of three replicas must serve without the controllers. Waiting for a controller would stop every shard in
that ordinary outage, and would still not help the controllers' own group, or a majority that never restarted. The window is now smaller,
because the command refuses if any controller reaches those replicas.

**Test.** `TestOldLeaderIsFencedWhenTheSurvivorReturns` and `TestRunningOldReplicasAreFenced` show both the service and its end. The known bug is `old_majority_serves_after_force_recovery`.
