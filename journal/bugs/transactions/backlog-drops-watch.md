# A backlog of unrelated commands made ioredis drop a WATCH after a cutover

**Found by** an independent check of the clients. A purchase with a watch of 3 s overwrote a deposit after 2,000 failing commands. It was the remainder of [an earlier bug](../clients/forwarding-waits-for-each-commit.md).

**Cause.** ioredis sends `UNWATCH` to a random node, so a node cannot tell an active watch from an abandoned one. Under a watch older than 2 s, it ended a backlog of over 32 rounds of forwarding with one `UNAVAILABLE` and then `MOVED`.
It also ended 10 s of refusals with `MOVED`. Those errors went to unrelated commands, and the transaction ran unwatched.

**Fix.** Neither a backlog nor refusals end a watch that is under a minute old. [An older one](old-watch-counts-as-abandoned.md) has limits.
Cost: if a watch was abandoned in the minute before a cutover, commands that cannot be forwarded get `UNAVAILABLE` for up to a minute instead of 10 s, and a backlog can grow for that long. An `EXEC` ends both at once, and a `WATCH` after 10 s.
On a saturated machine, 4,000 `INCR` per second on random slots waited up to 42 ms with a store in memory and 3.5 s on a shared disk. At 20,000 per second the backlog grew, as it did before the fix. So it does at 3,000 scripts per second on a disk, which waited up to 14 s.

**Test.** `TestBacklogDropsNoWatchOfIoredis` (removed in 95bd76b0) and `TestRecentWatchOutlastsRefusalsAndBacklog` (removed in 95bd76b0) in `internal/server`.

The known bug `abandoned_watch_refuses_commands` shows the refusals. The delay has no script.
