# Four tests of a replica failed when a stall changed the leader (partly fixed)

**Found by** ten parallel runs under the race detector, at a load average of up to 450 on 32 cores.

**Cause.** They assumed that no process stalls for an election timeout. In one of them, the dropped proposals then showed as a data race
in the test's own callback.

**Fix and test.** `TestPipelinedProposalsCommitInOrderWithResults` and `TestTransferLeadership` inject no fault, and now run with slower
ticks. `TestUnreadableLogIsSetAsideOnlyWhileTheGroupHasALeader` repeats the start. `TestLeaderRelaysTheProbeOfARebootedReplica` is unchanged:
at that load a voter can be silent for 3 s, after which a rejoin is the intended behavior.
