# ioredis lost a WATCH of over a minute after a cutover (partly fixed)

**Found by** the developer of [the age limit](../clients/ask-ends-ioredis-process.md). A purchase read two prices 11 s apart, got no error, and overwrote a deposit.

**Cause.** ioredis sends `UNWATCH` to a random node. So the former leader took a watch of over a minute for abandoned after 10 s of forwarding, and answered `MOVED`. A second `WATCH` could get `MOVED` without an earlier error too.

**Fix.** Age alone ends no watch. Commands are forwarded without a time limit, also after the node has left its shard. A later `WATCH` gets `MOVED` only after one has got `UNAVAILABLE`.
Cost: a connection with an abandoned watch pays a second hop until its next `EXEC`, or until something else corrects the client's map.

**Test.** `TestOldWatchOfIoredisIsNotDropped` (removed in 95bd76b0), `TestShortBacklogsAddUpUnderAnOldWatch` (removed in 95bd76b0), `TestOnlyADelayedBacklogEndsTheForwardingUnderAnOldWatch` (removed in 95bd76b0) and `TestWatchIsForwardedByANodeThatHasLeftItsShard` in `internal/server`.

**Still open.** A watch of over a minute still ends 10 s after the first command that cannot be forwarded, or once commands have waited behind forwarded ones for 5 s in total. An independent check showed that a limit for each command left a busy client at a third of its throughput for good. `refusals_end_old_watch` in `test/knownbugs` shows that.
The node receives the same bytes from a client that has abandoned its watch, whose large reads and blocking pops would otherwise fail for good, as would all its commands on a node that is cut off.
By the source of ioredis, `MOVED`, `CLUSTERDOWN` and a closed connection make it read the map, `TRYAGAIN` sends the command to a random leader, and `ASK` [can end its process](../clients/ask-ends-ioredis-process.md).
The new leader cannot abort the transaction instead, because nothing identifies one client on two nodes.

**Later.** A [required watch](../../catalog.md) prevents the remaining lost update, and `TestRequiredWatchPreventsLostUpdates` runs the script with one.
