# The pusher's next command overtook a pop that was blocked on a router

**Found by** the blocking scenarios of the comparison with Valkey, which the router's test skipped.

**Symptom.** After `LPUSH`, `LLEN` still saw the element, and `DEL` left the blocked client without a reply. The retry of a `ONCE` around `XREAD BLOCK` with `$` got an error.

**Cause.** The router sent the command again after the wakeup, and with `$` replaced, which changed the fingerprint of `ONCE`.

**Fix.** [The node runs the waiting command](../../routed-blocking-commands.md). The resolved IDs travel beside its unchanged arguments.

**Test.** `TestBlockedClientsPopAtThePushInTheirOrder`, `TestRetryOfOnceAroundABlockedStreamReadGetsTheStoredReply`, `TestRouterMatchesValkeyAcrossMigrationsAndRestarts`.
