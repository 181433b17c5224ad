# A relayed subscription received messages out of order, or after a gap

**Found by** an independent test of the stock clients. When a slot moved to the node that relayed its channel, go-redis received 679, 670, 681, 671 from one publisher.
A subscriber on a follower whose stream stalled, and which then became the leader, received 1 and 3, and `sunsubscribe` only 3 s later.

**Cause.** A node delivered each message to all its subscribers of the channel, whether it had executed the message itself or read it from a stream. A relayed subscription ends only when its stream says so, which can lag.

**Fix.** A subscription receives only the messages of its own source.

**Cost.** Until its `sunsubscribe`, such a subscription misses the messages that the node executes itself, although `SPUBLISH` counts it.

**Test.** `TestSubscriptionReceivesOnlyTheMessagesOfItsOwnSource` in `internal/server`.
