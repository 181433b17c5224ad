# A subscriber of go-redis received nothing after a cutover or handover

**Found by** an independent test of the stock clients, with default options.

**Cause.** It discards `sunsubscribe`. It subscribes again only on a new connection, at the node of a map that can be 60 s old, and ignores `MOVED`.

**Fix.** A node closes such a connection after its last subscription has ended or was refused. It serves the next one through [a stream from the slot's leader](go-redis-subscriber-on-follower.md), also for another shard.
Cost: `ReceiveMessage` returns an error at that point. A leader with 16 streams refuses those of other shards. Then, or if its node is dead, the client waits for its own reload of the map.

**Test.** `TestGoRedisSubscribersFollowCutoversAndHandovers` in `test/clients`.
