# An outage of the archive pinned the tables of past imports

**Found by** an independent test of the archive on real processes.

**How it showed.** After 15 moves of a slot during an outage, a shard without keys refused every migration for lack of space.

**Cause.** Staged tables stay until the log is truncated, and the limit of the archive's backlog counted only the log's own bytes.

**Fix.** It counts those tables too.

**Cost.** Such an outage now becomes a gap at the documented limit.

**Test.** `TestTablesOfImportsCountTowardsTheBacklog` in `test/archive`.
