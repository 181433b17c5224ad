# `force-recovery` discarded an intact majority

**Found by** one failure of `TestForceRecoveryIsRefusedDuringAnElection` (`flaky-tests.md`), and then an independent test of recoveries on
real processes.

**Symptom.** The command reached a replica during an election, and that replica was then cut off. The other two elected a leader and
acknowledged 1,000 keys, which the recovery discarded.

**Cause.** The command proceeded after 3 s without a leader, even if a quorum of intact voters had answered. A cancelled probe also made all
peers seem silent.

**Fix.** It refuses whenever such a quorum answers. That alone failed the reproduction when the partition preceded the probe, and so did
asking the controllers whether the shard serves, because the election had not ended. Every controller now relays the probe, and a silent
peer is probed again after 2 s, so a recovery takes 2 s or more.

**Test.** `TestForcedRecoveryIsRefusedWhileAnIntactQuorumAnswers`, `TestForceRecoveryIsRefusedWhileAStalledDiskDelaysTheElection`,
`TestCancelledForceRecoveryChangesNothing` and `TestForceRecoveryIsRefusedWhileTheControllersReachALeader`.
