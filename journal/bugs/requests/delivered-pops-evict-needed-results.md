# Delivered results of large pops caused UNKNOWNOUTCOME for other clients

**Found by** an independent test. After 160 workers had each popped 900 KB, a failover failed all clients that waited on another list.

**Cause.** Only the next row of a lane released its result, so delivered ones filled the table and evicted other routers and lanes.

**Fix.** After a result above 2 KiB, the router fences the lane's next sequence. That needs no new message, so it works with nodes of 0.5.0.

**Cost.** One small log entry for each such pop, which `total_fences` counts.

**Test.** `TestOnlyTheLargeResultOfAWaitIsReleased`.
