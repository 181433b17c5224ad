# go-redis with ReadOnly received no sharded messages

**Found by** an independent test of the stock clients.

**Cause.** It subscribes on a follower and ignores `MOVED`. Only leaders served `SSUBSCRIBE`.

**Fix.** After `READONLY` a follower accepts it, and receives all messages of its shard through one stream from the leader while it has subscribers.
It pushes `sunsubscribe` whenever they may miss a message: the stream breaks, the term changes or the slot moves. Messages stay out of the Raft log, which would store them.
Cost: a new kind of stream between nodes. With a leader of an earlier release, the reply is still `MOVED`.

**Test.** `TestGoRedisSubscribersFollowCutoversAndHandovers` in `test/clients`, and `TestFollowerRelaysMessagesUntilACutoverOrFailover` and `TestRelayEndsWithItsLastSubscription` in `internal/server`.
