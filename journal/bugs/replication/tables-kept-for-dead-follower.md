# The leader kept every imported table while a follower was down

**Found** by an independent test of storage. After 75 MB had moved to a shard and back four times, the empty shard kept all their tables.

**Cause.** Staged tables stay until the log discards their entries. The leader retains up to 1 GiB of log for an inactive follower, and an entry that names a table of 16 MiB has a few hundred bytes.

**Fix.** The sweep measures the tables that are no longer hard links to files of the store. Above 1 GiB or the size of the store, or when disk space is low, their entries are no longer
retained for inactive followers. The cost is a snapshot for such a follower.

**Test.** `TestUnusedTablesAreNotKeptForADeadFollower` in `test/migration`.
