# A router that reached no node never disconnected its subscribers

**Found by** an independent test of the fixes of messages, on real processes.

**Cause.** Only the result of a poll ended a subscription, and the router answered `PING` itself.

**Fix.** After 20 s of failed polls, the router disconnects the subscribers unless some node answers a ping.
It also does so if for 20 s it has had no leader of the channel's shard while the map lists most of its replicas as up. That tells a partition from an outage, which loses no message.

**Cost.** An outage of all nodes of over 20 s disconnects them too. So does an outage of the channel's shard that the map does not show, as when the controllers are down.

**Test.** `TestRouterThatReachesNoNodeDisconnectsItsSubscribers`, `TestRouterThatIsCutOffFromOneShardDisconnectsOnlyItsSubscribers`.
