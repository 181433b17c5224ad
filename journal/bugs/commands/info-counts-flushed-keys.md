# `INFO keyspace` counted the keys that `FLUSHALL` had deleted

**Found by** an independent test of the core.

**Symptom.** `INFO` reported the old count while `DBSIZE` was 0.

**Cause.** A flush only marked the slot's cached counters for reloading, and `INFO` reads them without a transaction.

**Fix.** A flush resets them.

**Test.** `TestFlushResetsTheEstimatedKeyCount`.
