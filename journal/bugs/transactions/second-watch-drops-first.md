# The second WATCH of a transaction got MOVED, and ioredis dropped the first

**Found by** an independent check of [the earlier fix](../clients/ask-ends-ioredis-process.md), which caused it. A purchase overwrote a deposit without any error.

**Cause.** After a minute of forwarding under an abandoned watch, the next `WATCH` counted as the first of its transaction.

**Fix.** If the previous `WATCH` is under a minute old, that one gets `UNAVAILABLE`, and an `EXEC` after it returns null. Only the next `WATCH` gets `MOVED`.
Cost: one error for a client that keeps watching without `EXEC` after a cutover. The check's program did not catch errors, so a copy that does was used to confirm the fix.

**Test.** `TestErrorPrecedesTheRedirectOfARepeatedWatch` in `internal/server`.
