# An abandoned watch lets ioredis reorder pipelines at the cutovers of other slots (open)

**Found by** an independent check of [the forwarding of reads](follower-redirect-drops-watch.md), whose cost it is. With `scaleReads`, 9 and 10 of 400 pipelines `INCR`, `GET` read the old value while an idle connection watched another moved slot, and none without it.

**Cause.** ioredis resends both commands at once, to different nodes. While any moved slot is watched on the shard, a former follower forwards the read instead of delaying it with a second redirect. That lasts until the watching connection sends `EXEC` or `UNWATCH`, or closes.

**Fix.** None. Nothing identifies one client on two nodes, or tells an abandoned watch from a slow one.
Ignoring slots that moved over a minute ago would bound it, but a slow client would then lose its watch, and so an update, by reading a slot of a later cutover. That was judged worse and not tried.

**No reply is right in both cases.** The former follower sees one read of a moved slot from ioredis, and a watch of another moved slot on some replica. These two histories give it the same input:

1. The read's client holds that watch. Any `MOVED` makes it reload its map and commit without the watch, which loses an update. An error fails a plain read at a cutover.
2. Another client holds it, and the read follows a resent write. Any value may precede that write, which no node has received yet.

So only an error is safe, and it would fail the follower reads of every ioredis client after each cutover while one watch is open. The former leader cannot refuse only the pipeline's read:
ioredis sends it no `READONLY`, so it would also refuse clients without `scaleReads`, whose order is right. Even `MOVED` only delays the read by one round trip, and
`read_overtakes_write_after_cutover` shows a reordering without any watch. A router avoids both.

**Test.** `abandoned_watch_reorders_pipeline` in `test/knownbugs`.
