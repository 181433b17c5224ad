# `FLUSHALL` succeeded on every shard although a slot that moved meanwhile kept its keys

**Found by** an independent test of the keyspace.

**Symptom.** Both primaries answered `OK`, and a key of the moved slot survived.

**Cause.** The source skipped the slot because it had lost it, and the destination because it did not own it yet.

**Fix.** `FLUSHALL` fails with `UNKNOWNOUTCOME`, and names the slots, unless it has flushed every slot that the shard owned at its
start or owns at its end. A cutover that falls entirely between the destination's call and the source's has [its own fix](flushall-misses-slot-between-calls.md).

**Test.** `TestFlushFailsIfASlotMovesMeanwhile`.
