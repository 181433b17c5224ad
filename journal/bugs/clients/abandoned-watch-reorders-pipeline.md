# An abandoned watch lets ioredis reorder pipelines at the cutovers of other slots (open)

**Found by** an independent check of [the forwarding of reads](follower-redirect-drops-watch.md), whose cost it is. With `scaleReads`, 9 and 10 of 400 pipelines `INCR`, `GET` read the old value while an idle connection watched another moved slot, and none without it.

**Cause.** ioredis resends both commands at once, to different nodes. While any moved slot is watched on the shard, a former follower forwards the read instead of delaying it with a second redirect. That lasts until the watching connection sends `EXEC` or `UNWATCH`, or closes.

**Fix.** None. Nothing identifies one client on two nodes, or tells an abandoned watch from a slow one.
Ignoring slots that moved over a minute ago would bound it, but a slow client would then lose its watch, and so an update, by reading a slot of a later cutover. That was judged worse and not tried.

**Test.** `abandoned_watch_reorders_pipeline` in `test/knownbugs`.
