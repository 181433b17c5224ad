# A forwarded request of over 1.8 s got `UNKNOWNOUTCOME` without a fault

**Found by** the developer who fixed [slow groups](bug-slow-forwarded-group.md). It showed with a `ZUNIONSTORE` of 600,000 members in a pipeline of ioredis with `scaleReads`, and with a transaction of redis-py after a handover.

**Cause.** One fixed timeout covered both a silent leader and a slow command.

**Fix.** After the timeout, the node waits up to a minute longer while the called node leads the slot and answers pings. Both requests now succeed.
The timeout remains under `WATCH`, where a longer backlog could make the watch count as abandoned, and on a stopping node. Cost: a slow request keeps one of the node's 64 forwarding permits for longer.

**Tried, and not kept.** With the extension under `WATCH` too, a command of 9 s succeeded with ioredis. But redis-py with a `socket_timeout` of 2.1 s timed out first and reconnected.
When the application continued after the error, its transaction ran unwatched and overwrote a deposit. With `UNKNOWNOUTCOME`, the same program gets `WatchError`.
An extension only for other clients would need a backlog measure that omits it, and was not built.

**Test.** `TestForwardingOutlastsItsTimeoutWhileTheLeaderAnswersPings` in `internal/server`. `slow_command_under_watch_times_out` in `test/knownbugs` shows the timeout under `WATCH`.
