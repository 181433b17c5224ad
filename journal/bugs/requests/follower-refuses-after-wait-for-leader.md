# A follower refused a routed request after 400 ms of a failover

**Found by** the simulation, at seed 63 of the commit before the fix. A router passed the refusal on although 1.4 s remained.

**Cause.** The node had been paused as a leader 2 s earlier, which had lowered its limit for starting a command to a quarter of the timeout. The request's wait during the next fault exceeded that.

**Fix.** A node that does not lead answers that it is not the leader, so the router tries again until its own deadline.

**Cost.** A late read of a follower goes to the leader instead of being refused.

**Test.** `TestFollowerLeavesARequestThatItCannotStartInTimeToTheLeader` in `internal/server`. The simulation's profile "hidden faults" showed it in one of several thousand schedules.
