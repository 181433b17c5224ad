# A script survived `SCRIPT FLUSH` in other routers

**Found by** a review of the documented limits.

**Cause.** A router turns `EVALSHA` into `EVAL` from its cache, and only the router of the flush cleared that.

**Fix.** Each shard stores the time of its last flush. A request lists the bodies that come from the cache, with the time since a client last sent each, and the shard treats an older one as the `EVALSHA` that it was. `SCRIPT EXISTS` and `SCRIPT SHOW` ask one shard in the same way. An age needs no clock of the router, and its error, the request's transit time, only keeps a script.

A copy still counts on a shard that was added after the flush, and after `SIGUSR2`, which restarts its age.

**Cost.** `SCRIPT FLUSH` takes one more commit, and `SCRIPT EXISTS` of a cached script one call.

**Test.** `TestScriptFlushCoversTheCacheOfAnotherRouter`.
