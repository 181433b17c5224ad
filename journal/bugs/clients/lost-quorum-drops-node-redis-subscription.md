# After a lost quorum, a subscriber of node-redis received nothing more

**Found by** an independent check of the fix for ioredis. Both followers were down for 5 s.

**Cause.** After `sunsubscribe`, the new `SSUBSCRIBE` got `UNAVAILABLE`. node-redis repeats it only after `MOVED`, at once and 16 times.

**Fix.** Without a quorum, the node holds its `SSUBSCRIBE` for 2 s and answers `MOVED`. That covers about 30 s. The manual names the event that the client emits when it gives up.
Cost: a first `sSubscribe()` on such a shard also takes that long to fail.

**Test.** `TestSubscriptionOfNodeRedisIsRedirectedDuringALostQuorum` in `internal/server`.
