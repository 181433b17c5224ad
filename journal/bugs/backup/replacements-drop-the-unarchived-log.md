# Replacing every replica during an outage of the archive left a gap

**Found by** the simulation, and an independent test of the archive.

**Symptom.** The archive was unreachable for 4 s, in which an operator and the balancer replaced all three replicas of a shard. The archive reported a gap, and took a new base.

**Cause.** A new replica starts from a snapshot, without the log that its predecessor had kept for the archive.

**Fix.** Every kind of move passes through the leader's `changeMembers`. If no voter that stays has the unarchived entries, the leader keeps the retiring voter in the Raft group's list, in place of the spare,
and `slotkv status` says why. A replica that is down never waits, so its death can still leave a gap.

Two other designs were rejected. Promoting the spare and delaying only the removal leaves four voters, two of them in one zone, whose loss would stop the shard.
A check in the controllers' planner misses a replica that is rebuilt between the plan and the change.

**Cost.** The last of three replacements waits for the end of the outage.

**Test.** `test/archive/replacement_test.go`; the simulation's profile "replacements without the archive" and its mutant.
