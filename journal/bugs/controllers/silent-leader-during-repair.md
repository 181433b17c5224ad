# A leader that became silent during a repair was not replaced for 10 s

**Found by** an independent test with recorded histories. The leader was paused while it sent a snapshot to a log-only replica, and the intact
follower lacked the last entry. No node served for 10 s.

**Cause:** only the log-only replica could win the election. A replica does not campaign during a restore, which ended only at its read timeout.

**Fix:** a voter without a leader cancels its restore when it receives a pre-vote with a shorter log. Suspecting the leader alone does not cancel it,
because a lossy link could then keep a large snapshot from ever finishing. So the read timeout still applies if no other voter can campaign.

**Cost:** the canceled snapshot is sent again.

**Why the rest stays:** if no other voter can campaign, the third replica is down, has no vote, or is restoring too. In the first two cases no election has a majority. In the last, the winner has no store and cannot serve,
so cancelling would only discard the transfers from the one intact store, whose leader may merely be slow.

A second lost disk before the first replica votes again cannot be repaired automatically either. The two lost disks may have committed an entry that the survivor lacks, and nothing that remains shows whether they did.
So `force-recovery` must accept that loss. The known bug `second_lost_disk_stops_shard` shows that.

**Test:** `TestSilentLeaderIsReplacedDuringARepair`, and `TestSimulationWithRestartFaults` for safety. `TestCanceledRestoreClosesItsSocketAndIsRepeated` uses sockets.
