# A restore passed its space check, deleted all keys, and stopped at a full disk

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** A backup of many copies of the same documents was restored into disks that were smaller than the stored data.

**Cause.** The check took the size in the backup for the size in the store. A backup's chunks are larger than a table's blocks, so they compress repeated values
that the store cannot. It also passed if no replica answered.

**Fix.** The check writes the records through Pebble's table writer, without a file, and a majority of each shard must report its space. Cost: the check
compresses the data once. For replicas of 0.3.0, the command reads the backup itself.

**Test.** `TestCheckEstimatesTheSizeInAStore`.
