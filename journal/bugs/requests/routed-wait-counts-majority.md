# A routed `WAIT 2` returned 1 at once

**Found by** a review of the documented limits.

**Cause.** The router passed it to one shard, which counted the followers of a majority, as inside a script.

**Fix.** For two or more followers, the leader of each shard with a slot waits for those that hold its acknowledged writes, and the router returns the lowest count. Recording the shards that a connection has written was rejected, because a pooled one soon has all.

**Cost.** One call for each shard. While any replica is down, such a `WAIT` lasts until its timeout.

**Test.** `TestWaitCountsTheFollowersOfAllShards`.
