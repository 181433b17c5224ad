# An import during a spooled rebuild cost a second snapshot

**Found by** an independent test of replication and disks.

**Symptom.** A replica installed its snapshot, replayed a spooled import whose tables it had missed, and set its new store aside because no peer had them.

**Cause.** The spool lets the leader truncate its log. The sweep then deleted the tables, because it ignores a peer without an applied index.

**Fix.** The leader keeps the tables of every import that ends after the snapshot of a running transfer, unless its disk space is low.

**Cost.** Those tables stay for the duration of the rebuild.

**Test.** `TestLeaderReportsWhichEntriesARebuildWillApply` covers the leader's side. The sweep's use of it was checked only on separate processes.
