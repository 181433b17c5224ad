# `EXPIRE` let a `ONCE` with a deadline apply twice

**Found by** a review of the documented limits.

**Cause.** A client's expiry replaced the token's lifetime. An earlier one removed the token before the deadline. A later one made its expiry skip the record of passed deadlines, so a slower clock admitted the retry.

**Fix.** A token with a deadline keeps that lifetime, also after `PERSIST`, and `EXPIRE` acts on it as with `GT`. [The other ways to end a token](../../once-without-token.md) have no fix.

**Cost.** `EXPIRE` returns 0 where it shortened such a token. `DEL` still removes it.

**Test.** `TestExpiryOfAClientOnlyLengthensATokenWithADeadline`.
