# One burst of follower reads starts an urgent plan

**Found by** an independent test of the planner. A burst of 4 s started one in 5 of 7 runs, about 4 s after its end.

**Cause.** By reading: a follower reports its load every 2 s, so the controllers see the fall only after the delay of 6 s.

**Fix.** A follower that answers reads reports every second, as a leader does. Seven bursts on real processes then started no plan.

**Cost.** One more heartbeat in 2 s for each such follower.

**Test.** `TestFollowerThatAnswersReadsReportsAsOftenAsALeader`.
