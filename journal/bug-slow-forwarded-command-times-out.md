# A forwarded request of over 1.8 s got `UNKNOWNOUTCOME` without a fault

**Found by** the developer who fixed [slow groups](bug-slow-forwarded-group.md). It showed with a `ZUNIONSTORE` of 600,000 members in a pipeline of ioredis with `scaleReads`, and with a transaction of redis-py after a handover.

**Cause.** One fixed timeout covered both a silent leader and a slow command.

**Fix.** After the timeout, the node waits up to a minute longer while the called node leads the slot and answers pings. Both requests now succeed.
The timeout remains under `WATCH`, where a longer backlog could make the watch count as abandoned, and on a stopping node. Cost: a slow request keeps one of the node's 64 forwarding permits for longer.

**Test.** `TestForwardingOutlastsItsTimeoutWhileTheLeaderAnswersPings` in `internal/server`.
