# After a failover, subscribers on the new leader received each message twice

**Found by** an independent check of subscriptions on followers, which caused it. The leader paused for 1.5 s while go-redis clients subscribed.

**Cause.** A subscription waited for another one's dial. Its node was elected meanwhile, opened a stream to itself, and broadcast each message from that stream too.

**Fix.** A node opens no stream to itself. The subscription is redirected, and the client repeats it.

**Test.** `TestLeaderOpensNoRelayToItself` in `internal/server`.
