# A follower that was cut off refused reads without end

**Found by** an independent test of the stock clients. Its shard had a leader, but half of the reads of ioredis with `scaleReads` failed.

**Cause.** It answered `UNAVAILABLE`, after which no client tries another node.

**Fix.** It redirects such reads to the leader in its map, unless that is down. valkey-go [needed another reply](../clients/isolated-follower-refuses-valkey-go.md). The follower stays in the map.

**Test.** `TestFollowerWithoutALeaderRedirectsReadsToTheLiveOneOfItsMap` in `internal/server`.
