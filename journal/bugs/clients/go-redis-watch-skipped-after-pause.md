# After a leader's pause, go-redis's Watch returned nil without running its callback

**Found by** an independent check of [the earlier fix](go-redis-watch-skips-callback.md). With default options and a pause of 18 s, 31 of 32 waiting calls did so.

**Cause.** Three attempts timed out, and the resumed node answered the last with `MOVED`, which the client turns into nil.

**Fix.** A node samples the time every second. For 2 s after a gap of 3 s, a follower answers such a `WATCH` with `UNAVAILABLE`, as after its start. Cost: those errors.
Attempts that time out in the network remain invisible to the node.

**Test.** `TestWatchOfGoRedisIsNotRedirectedAfterAPause` in `internal/server`.
