# `KEYS` listed a part of a transaction above 4 MiB

**Found by** an independent test of the keyspace.

**Symptom.** A call missed keys of an `MSET` although an earlier call had returned others of them.

**Cause.** A scan locks no tag, so it ran between the entries that apply a spilled transaction.

**Fix.** A scan that finds the slot's spill record waits, without a lock, until that transaction is applied.

**Test.** `TestKeysWaitsForThePartsOfACommittedTransaction`.
