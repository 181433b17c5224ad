# A failed command that had seen many expired keys corrupted the key count of its slot

**Found by** an independent test of the commands.

**Symptom.** The count stayed one too low, and at 0 `SCAN` and `FLUSHALL` skipped the slot.

**Cause.** `ReplayExpirations` undid the deletion that exceeded the size of an entry, but not its change of the count.

**Fix.** It uses the savepoint of `keyspace.Transaction`, which covers the counters.

**Test.** `TestFailedCommandWithManyExpiredKeysKeepsTheKeyCount`.
