# WATCH could run again without end after an error

**Found by** reading the code. It was not observed.

**Cause.** `registerWatches` repeats while it finds expired keys, and kept that finding if the next run failed before it began, as on a fenced slot.

**Fix.** An error ends the loop.

**Test.** `TestWatchEndsIfItsRunAfterAnExpiryFails` in `internal/server`.
