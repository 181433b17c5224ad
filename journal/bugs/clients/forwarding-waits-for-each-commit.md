# Forwarding one command at a time stalled a busy ioredis client and dropped its WATCH

**Found by** an independent check of [the earlier fix](ask-ends-ioredis-process.md). Beside 2,000 `INCR` per second, a short transaction committed without its `WATCH` at 7 of 12 handovers and cutovers.
With 4,000 per second and an abandoned watch, about 3,800 commands got `UNAVAILABLE`. With `scaleReads`, 1,000 pairs of `INCR` and `GET` took over 1 s in a healthy cluster.

**Cause.** A node waited for the commit of each forwarded command. The backlog aged the watch, and the error that precedes `MOVED` went to an unrelated command.

**Fix.** The node forwards up to 256 buffered commands of up to 16 slots at once, as one transaction for each slot. If that is rolled back, they run one at a time.
Only a lasting backlog counts toward the limit of forwarding. All three cases then passed.
With random slots on a saturated machine, 288 commands still exceeded a timeout of 1 s in four changes of leader, where 5,554 had failed before.
Cost: a failed call leaves the outcome of all its commands unknown.

**Test.** `TestPipelineUnderWatchIsForwardedInFewCalls` (removed in 95bd76b0) and `TestFailedCommandOfAForwardedPipelineAffectsNoOther` (removed in 95bd76b0) in `internal/server`. [A longer backlog](../transactions/backlog-drops-watch.md) needed a further fix.
