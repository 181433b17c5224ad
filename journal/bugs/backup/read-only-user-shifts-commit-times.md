# A read-only user's ping moved the commit timestamps

A ping with a timestamp 4.5 s ahead made a restore to a time omit ten acknowledged writes.

**Found by** an independent test of the guards and limits.

**Cause.** `call.admit` passed the timestamp of every request to the shard's clock.

**Fix.** Only a request with a sequence number from a user who may write advances the clock.

**Cost.** None: a router sends a timestamp only with a write.

**Test.** `TestOnlyAWriteOfAUserWhoMayWriteAdvancesTheClock`, `FuzzShardStreamOfReadOnlyUser`.
