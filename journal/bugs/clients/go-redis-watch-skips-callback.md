# After a leader's restart, go-redis's Watch returned nil without running its callback (partly fixed)

**Found by** an independent check of the clients. With default options, each restart made 6 to 8 purchases succeed that never ran.

**Cause.** `ClusterClient.Watch` of go-redis 9.24.1 overwrites the error of a redirected attempt. Three attempts failed to connect, and the restarted node answered the last with `MOVED`.

**Fix.** For 2 s after its start, a follower answers such a `WATCH` of go-redis with `UNAVAILABLE`. `READONLY` was tried first, but the client overwrites that error too.
On leaders too, the refusal failed `TestTagRestoreIsAtomicAndLeavesOtherTags`, which migrates a slot in a new cluster.
Cost: a client with a stale map gets errors from `Watch` for 2 s longer.
It remains for any other `MOVED` on the last attempt, such as every one with `MaxRedirects: -1`. A node cannot see that option, and the default needs `MOVED` to find the leader.

**Test.** `TestWatchOfGoRedisIsNotRedirectedByANodeThatHasJustStarted` in `internal/server`. `go_redis_watch_skips_callback` in `test/knownbugs` shows the remainder.
