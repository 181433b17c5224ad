# Requests that waited for a multi-entry write could starve

**Found by** an independent test of the keyspace.

**Symptom.** Some writes to a key took over 15 s while other clients wrote large values to it. `FLUSHALL` and the fence of a
restore could wait without end.

**Cause.** All waiters woke together and competed with new requests for the next turn.

**Fix.** A request that has waited once joins the slot's `writeQueue`. No multi-entry write starts before an earlier waiter that
shares a lock with it, so a waiting `FLUSHALL` also delays the large writes of the slot's other tags.

**Test.** `TestMultiEntryWritesRunInTheOrderOfTheirWaits`.
