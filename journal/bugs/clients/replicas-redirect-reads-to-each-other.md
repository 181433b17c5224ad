# valkey-go followed `MOVED` between two replicas without end

**Found by** an independent test of the client libraries. Release 0.4.0 refused the read.

**Cause.** A replica without a leader redirected a read to the node that its map lists first. On a former leader that is a follower, whose map names the former leader.

**Fix.** Such a read is redirected only to the last known leader, so the former leader refuses it. That restores the end of the loop without `ASK`.

**Cost.** A former leader that has not heard of its successor refuses reads, as in 0.4.0.

**Test.** `TestFollowerWithoutALeaderRedirectsReadsToTheLiveOneOfItsMap` in `internal/server`.
