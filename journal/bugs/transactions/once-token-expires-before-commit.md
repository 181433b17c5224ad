# `ONCE` applied a command twice if the command outlasted the token's TTL

**Found by** an independent test of the keyspace.

**Symptom.** A `ZUNIONSTORE` of 3 s under a TTL of 1 s was applied again by a retry that had waited for it.

**Cause.** The TTL counted from the start of the command, so the token had expired when it was committed.

**Fix.** The TTL counts from the end of the transaction if that takes 10 ms or more. A retry looks its token up as of its own
arrival, which covers its wait for the commit.

**Test.** `TestOnceTokenExpiryStartsAtTheEndOfItsRequest` and `TestOnceRetryFindsATokenThatExpiredWhileItWaited`.
