# `WAIT` in a script crashed a follower

**Found by** an independent test of the limits.

**Symptom.** `EVAL_RO` with `WAIT` or `WAITAOF` panicked a follower.

**Cause.** `CountQuorumFollowers` asserted that its host was a leader.

**Fix.** It calls `Host.RequireLeader`, so a follower forwards the script.

**Test.** `TestFollowerLeavesTheQuorumCountToTheLeader`.
