# A leader kept the old time for 30 s after the other clocks had stepped

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** All clocks were corrected by 4 s, the leader's first. A restore to a time 15 s later lacked 100 of 100 acknowledged writes.

**Cause.** A node probed at once only after a step of its own clock. It noticed that the majority had stepped only at its next regular probe.

**Fix.** A node whose clock steps tells all nodes that compare it, and they probe within a second.

**Cost.** Up to five calls and their probes for each step. If those calls are lost, the regular probe remains.

**Test.** `TestLeaderFollowsAStepOfTheOtherClocks` in `test/archive`.
