# A replica that still fetched tables could lead, and its requests hung

**Found** by an independent test of migrations. A follower that had missed a migration won an election while it fetched the tables from a paused leader. Its `GET`s took 8.6 s.

**Cause.** It began a leader term, and reads of the imported slots wait for their tables without a timeout. Each fetch waited 10 s for the paused peer.

**Fix.** An incomplete replica has no leader term, so its requests are held and redirected as in an election. The cost: if no running replica is complete, the whole
shard waits for a fetch, and not only the imported slots. So a fetch now leaves a peer that answers no health check for 0.5 s, and asks it last from then on. The slowest `GET` took 0.5 s.

**Test.** `TestIncompleteLeaderServesOnlyOnceItIsComplete`. No test isolates the health check. Two mutants of the simulation, which remove
the guards of a stopping replica, now remove this one too, because it keeps requests from reaching them.
