# The machines of a removed shard took the unarchived log

**Found by** an independent test of the archive on real processes.

**How it showed.** During an outage of the archive, `shard remove`, `machine drain` and `ok-to-stop` succeeded. Stopping those machines left a gap.

**Cause.** Only the shard's nodes waited for its last span. The controllers counted them as spares at once.

**Fix.** The controllers ask the shard's leader, wait up to 3 s, and then refuse the removal. The nodes so stay replicas, which every other check protects.

**Cost.** During an outage, removing a shard needs `archive stop`.

**Test.** `TestRemovedShardArchivesItsLastChanges` in `test/archive`.
