# The retry of a committed transaction got null, although its ONCE token existed

**Found by** an independent test of required watches. No release had it.

**Cause.** A node answered every refused `EXEC` under `WATCH` with null, without reading the token: after a failover or cutover, and under overload.
An application could conclude that a committed purchase had not happened. A router leaves each `EXEC` to the shard, and was not affected.

**Fix.** A node that no longer serves the slot forwards the transaction as one with a conflict, so the leader only looks up the token. If the token cannot be read, the reply is `UNAVAILABLE`.
That error can invite [a retry without `WATCH`](retried-exec-runs-unwatched.md), which a required watch stops. Nothing would stop a wrong null.

**Test.** `TestStoredReplySurvivesAWatchLostInAFailover` in `internal/server` and `internal/router`.
