# EXEC committed unwatched after WATCH had got CROSSSLOT

**Found by** an independent test of the router, with a client that ignores the reply to `WATCH`. A node did the same.

**Cause.** Only a `WATCH` that had a slot recorded its failure. One with keys of several slots, without keys, without permission or above the size limits left no state.

**Fix.** Such a `WATCH` makes the next `EXEC` answer `EXECABORT`. Null would make a client retry without end, because the error repeats.

**Cost.** A client that sends no `UNWATCH` after the error gets one `EXECABORT` for the next transaction of that connection.

**Test.** `TestRejectedWatchAbortsTheNextTransaction` in `internal/server` and `internal/router`.
