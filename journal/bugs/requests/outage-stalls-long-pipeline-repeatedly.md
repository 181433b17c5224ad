# One shard's outage stalled a long pipeline again and again

**Found by** an independent test of the router. A bulk load of 15 s stalled for 9 s in all.

**Cause.** The pipeline forgot the shard's timeout after 1.8 s.

**Fix.** It keeps the timeout while the shard has no reachable leader.

**Cost.** The pipeline's commands are refused for up to 1.8 s after the shard has returned.

**Test.** `TestShardWithoutALeaderStallsAPipelineOnce` (removed in 19d61c25).
