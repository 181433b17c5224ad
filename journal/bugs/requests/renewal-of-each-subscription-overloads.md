# One cutover disconnected thousands of subscribers, silenced others, or stalled slot 0

**Found by** an independent test of the client libraries.

**Cause.** Each client's subscription was renewed and replayed by itself. The copies exhausted the router's budget, renewals were refused memory and retried for ever, a burst left the history of 8 MiB first, and each pattern scanned all of it.

**Fix.** A router renews each topic once, reads the [message log](../../routed-channels.md) with one cursor, and copies to its clients itself. A topic that is refused or has a gap disconnects its clients.

**Cost.** Messages of a slot with a routed subscriber are written to its disks.

**Test.** `TestRouterThatMissesSeveralMovesDeliversAllChannelsInOrder` and `TestSubscriberIsDisconnectedOnceItsMessagesHaveExpired` in `internal/router`.
