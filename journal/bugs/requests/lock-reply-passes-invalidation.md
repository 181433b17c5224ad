# The reply that granted a lock passed the invalidation of an earlier write (partly fixed)

**Found by** an independent test of the router with a client-side cache.

**Cause.** An invalidation ends a call of its own, which may not even have reached the leader when the lock is granted. Its holder then read an outdated value from its cache.

**Fix.** Before the reply to a write, the router invalidates the connection's cached keys of that slot. That is the order on which a client of Valkey Cluster can rely.

**Cost.** A write discards the cached keys of its hash tag on its own connection.

**Test.** `TestReplyThatGrantsALockFollowsTheInvalidationsOfItsSlot`.

**Still open.** A lock in another slot than its keys (`lock_reply_passes_invalidation` in `test/knownbugs`). Invalidating all slots would empty the cache at each write, and validating the tokens costs a call for each cached slot.
A barrier on the stream of each shard could do it, at one more round trip for each write. It was not built.
