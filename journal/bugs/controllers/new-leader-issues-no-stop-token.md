# A clean reboot just after an election of the controllers left no record

**Found by** an independent test of restarts beside a dead machine.

**Cause.** The new leader had no heartbeat of the dead node and had not marked it down, and took that for a planned stop.

**Fix.** It answers that it cannot tell yet, and the stopping node asks again. Taking the node for failed would leave records in the stop of a whole cluster.

**Cost.** Such a stop takes up to 8 s longer.

**Test.** `TestNodeRebootsBesideAVoterThatFailedWithTheControllersLeader`.
