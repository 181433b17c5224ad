# The manual's WATCH recipe for redis-py committed without its WATCH

**Found by** an independent test of applications. After a leader had paused for 5 s, a purchase overwrote a deposit in 4 of 4 runs.

**Cause.** The recipe kept no reference to the node's `Redis` object. Once the node had left the client's map, a garbage collection ran its finalizer, which closed the pipeline's socket.
The pipeline reconnected silently, and the former leader forwarded the unwatched transaction.

**Fix.** The recipe keeps the object until `execute()` returns. A node cannot tell the new connection from one that never watched, so code that follows the earlier recipe must change.

**Test.** `redis_py_closes_watching_pipeline` in `test/knownbugs` runs the earlier recipe, and its control runs the current one.

**Later.** A [required watch](../../catalog.md) prevents the remaining lost update, and `TestRequiredWatchPreventsLostUpdates` runs the script with one.
