# The status listed a replica that could not vote as a follower

**Found by** the simulation's profile "clean reboot", in one schedule. It stopped a replica once the status looked healthy, 11 s after another had begun to wait for a proof of its disk.

**How it showed.** That seed no longer repeats, and 600 others pass. But a direct question after each healthy status found a listed follower without a vote in 4 of 51 schedules.

**Cause.** The role came from the leader's list of voters, which includes one whose disk is unproven. Only the replica's heartbeat showed that it waited, and a new leader of the controllers
answered before it had the followers' heartbeats. A missing heartbeat looked like a healthy one.

**Fix.** A replica is a follower only by its own report that it can vote, which it sends as soon as it can. A new leader waits up to 2 s for the followers too. The scenario no longer asks `ok-to-stop`.

**Test.** `TestStatusNeverListsAWaitingReplicaAsAFollower`.
