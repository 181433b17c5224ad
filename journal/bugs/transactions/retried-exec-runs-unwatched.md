# The retry of a watched transaction that overload had refused ran unwatched

**Found by** an independent test with recorded requests. It retried only the refused commands, as the manual said, and overwrote a deposit.

**Cause.** `EXEC` ends the watch, but its `UNAVAILABLE` invited a retry of the transaction alone.

**Fix.** An `EXEC` that watches its own slot returns null instead, after which a program starts again with `WATCH`.
A full disk, exhausted memory and a fenced slot stay errors, because a program would otherwise loop silently. The manual says that every retry starts with `WATCH`.

**Test.** `TestEveryRefusalOfAWatchedExecIsNull` in `internal/server`.
