# A follower's redirect of a read made phpredis drop its WATCH (partly fixed)

**Found by** an independent test of the stock clients. With reads from followers, a slot moved between `WATCH` and the last read of a purchase, which then overwrote a deposit.

**Cause.** The follower cannot know of the watch on its leader, and its `MOVED` changes the client's map. ioredis with `scaleReads` behaves alike.

**Fix.** For a minute after a slot has left its shard, a follower forwards the reads of these two clients to the new leader, if its own leader has a watch on any slot that the shard no longer owns.
The first version did not ask its leader. An independent check showed that the pipeline `INCR`, `GET` of ioredis then often read the old value, because the resent read needed no second redirect.
The second version asked only about the slot of the read. Another check showed that ioredis then lost its watch by reading a different slot of the same cutover, because it reads the whole map after `MOVED`.
Cost: the reordering remains possible while a moved slot is watched. In that minute, the redirect of such a read takes a round trip to the leader.

**Test.** `TestFollowerForwardsASingleReadOfASlotThatHasJustMoved` in `internal/server`.

**Still open.** A read still gets `MOVED` after that minute, if it is too large to be forwarded, or if another command waits behind it, because forwarding every read of a busy client would stall it.
So does a request to any other node that no longer serves its slot. `watch_lost_after_follower_redirect` in `test/knownbugs` shows the large read.

**Later.** A [required watch](../../catalog.md) prevents the remaining lost update, and `TestRequiredWatchPreventsLostUpdates` runs the script with one.
