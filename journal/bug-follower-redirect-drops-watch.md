# A follower's redirect of a read made phpredis drop its WATCH (partly fixed)

**Found by** an independent test of the stock clients. With reads from followers, a slot moved between `WATCH` and the last read of a purchase, which then overwrote a deposit.

**Cause.** The follower cannot know of the watch on its leader, and its `MOVED` changes the client's map. ioredis with `scaleReads` behaves alike.

**Fix.** For a minute after a slot has left its shard, a follower forwards the reads of these two clients to the new leader. They learn the map from the former leader instead, which knows whether they watch.
Cost: a client that only reads from followers pays a second hop for that minute, and its reads of the slot load the new leader.

**Test.** `TestFollowerForwardsASingleReadOfASlotThatHasJustMoved` in `internal/server`.

**Still open.** A read still gets `MOVED` after that minute, if it is too large to be forwarded, or if another command waits behind it, because forwarding every read of a busy client would stall it.
So does a request to any other node that no longer serves its slot. `watch_lost_after_follower_redirect` in `test/knownbugs` shows the large read.
