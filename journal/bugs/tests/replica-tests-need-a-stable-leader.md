# Four tests of a replica failed when a stall changed the leader

**Found by** ten parallel runs under the race detector, at a load average of up to 450 on 32 cores.

**Cause.** They assumed that no process stalls for an election timeout. In one of them, the dropped proposals then showed as a data race
in the test's own callback.

**Fix and test.** `TestPipelinedProposalsCommitInOrderWithResults` and `TestTransferLeadership` inject no fault, and now run with slower
ticks. `TestUnreadableLogIsSetAsideOnlyWhileTheGroupHasALeader` repeats the start.

`TestLeaderRelaysTheProbeOfARebootedReplica` had a second cause. A replica that starts late misses the bootstrap and joins as a learner. The test counted that as a rejoin of the
rebooted replica, or killed one of only two voters. It now waits for three voters, counts from there, and runs with slower ticks. With 60 processes on one core, its count was wrong in 7 of 173 runs
before and in none of 190 afterwards. At that load, 7 of the 190 still exceeded a wait of 30 s during the set-up. It still fails without the relay.
