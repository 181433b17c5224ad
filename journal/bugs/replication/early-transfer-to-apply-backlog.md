# A transfer in a leader's first second went to a follower with an apply backlog

**Found by** an independent check of [the earlier fix](apply-backlog-delays-failover.md).

**How it showed.** A node got SIGTERM 0.3 s after it became the leader, and handed over to a follower with a slow disk. No write succeeded for 21 to 27 s beside a current replica.

**Cause.** A successor must have applied the commit index of nine ticks ago, which was 0 during the first nine ticks.

**Fix.** During those ticks, it must have applied the log that the leader had at its election.

**Cost.** A transfer right after an election waits until a follower has reported that.

**Test.** `TestNewLeaderDoesNotTransferToAFollowerWithAnApplyBacklog`.
