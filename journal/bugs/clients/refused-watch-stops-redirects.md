# After a refused WATCH, a pooled connection of redis-py got no MOVED for that slot

**Cause.** redis-py sends no `UNWATCH` after a `WATCH` that has failed, but the node protected the watch, without a time limit.

**Fix.** If its first `WATCH` is refused, the watch suppresses no redirect. The next `EXEC` still returns null.

**Test.** `TestRefusedWatchOfRedisPySuppressesNoRedirect` in `internal/server`.
