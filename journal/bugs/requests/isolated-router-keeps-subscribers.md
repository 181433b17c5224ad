# A router that reached no node never disconnected its subscribers

**Found by** an independent test of the fixes of messages, on real processes.

**Cause.** Only the result of a poll ended a subscription, and the router answered `PING` itself.

**Fix.** After 20 s of failed polls, the router disconnects the subscribers unless some node answers a ping.

**Cost.** An outage of all nodes of over 20 s disconnects them too. A router that is cut off from only the channel's shard cannot tell that from an outage, and disconnects them once it learns of the gap.

**Test.** `TestRouterThatReachesNoNodeDisconnectsItsSubscribers`.
