# A busy shard channel delayed a script's message beyond its reply

**Found by** an independent test of the message log, on real processes.

**Cause.** The router scanned the slot's whole log for outbound messages, 2,048 positions a call. The reply left at its deadline, and the next `PUBLISH` passed the message.

**Fix.** The outbox is an index of the outbound messages.

**Cost.** One further record for each outbound message.

**Test.** `TestOutboxListsOnlyTheRetainedOutboundMessages` in `internal/redis/keyspace`.
