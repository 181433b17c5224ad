# With a client-side cache, WATCH through a router lost updates

**Found by** an independent test of clients. node-redis and redis-py lost about 1 of 600 increments, without a fault.

**Cause.** The reply to `WATCH` could pass the invalidation of an earlier write. The client then read its cached value, and `EXEC` saw no conflict.

**Fix.** On a tracking connection, the router invalidates the watched keys before the reply to `WATCH`. Other replies can still pass the invalidation of another client's write.

**Cost.** The first read under `WATCH` always misses the cache.

**Test.** `TestWatchInvalidatesItsKeysBeforeItsReply`.
