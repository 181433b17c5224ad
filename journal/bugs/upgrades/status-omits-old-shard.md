# `status` did not warn of a whole shard on the old release

**Found by** an independent test of backups, restores and upgrades.

**How it showed.** The controllers and one shard were upgraded, and the other shard ran 0.2.0.

**Cause.** Only an upgraded process warned, and only for its own group.

**Fix.** Processes report the cluster version of their binary, and the controllers' leader warns of each running one with an earlier version, spares included.

**Test.** `TestStatusWarnsOfAWholeShardOfAnEarlierRelease`.
