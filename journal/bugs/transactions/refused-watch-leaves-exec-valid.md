# A refused WATCH left the next EXEC valid

**Found by** an independent test of the stock clients. Under a short overload, a purchase of phpredis overwrote a deposit.

**Cause.** A `WATCH` that got `UNAVAILABLE` or `OOM` left no state, and phpredis returns true from `watch()` whatever the reply.

**Fix.** Each refusal of `WATCH`, or of a command under it, marks a conflict. Cost: one null reply for a client that sends no `UNWATCH` after the error.

**Test.** `TestRefusedWatchAbortsTheNextTransaction` in `internal/server`. It replaces a test that required the old behaviour.
