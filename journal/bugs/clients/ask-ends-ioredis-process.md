# After an abandoned watch, ASK kept the map of ioredis stale and ended its process

**Found by** an independent check of [the earlier fix](../transactions/active-watch-counts-as-abandoned.md), which caused it. After `watch()`, `unwatch()`, a migration and a kill of the new leader, three of four applications exited.

**Cause.** ioredis sends `UNWATCH` to a random node, so the connection got `ASK` without end. It does not handle the rejection of its own `ASKING`.

**Fix.** Only a connection that may be phpredis gets `ASK` under `WATCH`. For others the age of the watch decides. Under 2 s it gets no redirect. Under a minute its single commands are forwarded,
and an error precedes the `MOVED` for a long pipeline. An older one is forwarded for up to 10 s, and then gets `MOVED`.
Cost: a busy connection whose watch was abandoned in the minute before a cutover can get one `UNAVAILABLE`. The cluster object of ioredis loses a watch if it ignores that error, or if the watch is older. [A later fix](forwarding-waits-for-each-commit.md) made that error rarer.

**Test.** `TestIoredisGetsNoAsk` (removed in 95bd76b0) and `TestRepeatedWatchesWithoutExecGetARedirect` (removed in 95bd76b0) in `internal/server`.
Later fixes replaced the limits on [age](../transactions/old-watch-counts-as-abandoned.md) and [backlog](../transactions/backlog-drops-watch.md).
