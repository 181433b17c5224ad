# `FLUSHALL` missed a moved slot without an error if its calls were over 5 minutes apart, or clocks were skewed (partly fixed)

**Found by** a review of [the stored record of a flush](flushall-forgotten-after-failover.md). With 305 s between the calls, both shards answered `OK` and the key remained.

**Cause.** The source ignored a flush of the new owner that was over 5 minutes old, or that seemed to precede its own previous one.

**Fix.** A flush of the last 5 minutes counts unless both leaders have measured its order on their own clocks, so a smaller skew decides nothing. An older one counts unless it belongs to the source's last complete flush:
it came at most 5 minutes after that. The record stores the time of that flush while slots remain to be reported.

**Cost.** One more log entry for each flush. A `FLUSHALL` of the source also reports a slot that has moved to a shard that was flushed alone long ago, or whose leader has changed since a flush of the last 5 minutes.

**Test.** `TestFlushAllReportsAMovedSlotLongAfterTheFlushOfItsOwner` and `TestRecentFlushOfAPeerCountsWhateverTheSkewOfTheClocks`.

**Still open.** Take the history: source, destination within 5 minutes, a move, a long pause, source. Its last call may end a slow flush that began with the second call, or begin a new one.
No node can tell those apart. The second is every periodic flush after a rebalancing, and an error would fail all of those. A router's `FLUSHALL` has no such case.
