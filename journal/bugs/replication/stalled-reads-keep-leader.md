# A leader whose disk stalled never handed over if reads took its workers first

**Found by** an independent test of the core with disk faults.

**Symptom.** 100 clients read random keys of a shard that exceeded its cache, and every file operation of the leader blocked. No write succeeded in the 30 s of the test, and `status` had no warning.

**Cause.** Only a slow log write or apply caused a handover. The blocked reads held all workers, so no write reached the log, and heartbeats need no disk.

**Fix.** The store counts the open reads of its tables, and each tick asks whether an old one remains. After 3 s, or 10 s under load, the leader hands over to a follower
without recent delays. The same run accepted writes again after 4.1 s.

**Cost.** Two atomic additions for each read of a table that misses the page cache. Requests that are already blocked stay so until their clients time out.

**Test.** `TestIdleLeaderWithAStalledReadHandsOver` failed before. `TestLeadershipDoesNotCirculateAmongMembersWithStalledReads` and `TestBlockedReadOfATableIsReportedUntilItEnds` cover the rest.
