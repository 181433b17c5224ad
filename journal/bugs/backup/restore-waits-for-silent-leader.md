# A silent leader kept a restore's slots fenced for minutes

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** With the leader paused in the fence step, a restore of 70 MB had not ended after 60 s.

**Cause.** The command refreshed its status only after a round without progress, so each request first waited for the former leader.

**Fix.** The command remembers the replica that has answered as the leader.

**Test.** `TestRestoreSendsNoFurtherRequestToASilentLeader`.
