# `EXPIRE` on a `ONCE` token had no effect after a migration or failover

**Found by** an independent check of [the fix for tokens at a takeover](once-token-expires-at-takeover.md), which caused it.

**Symptom.** After its slot had moved, `PEXPIRE token 100` returned 1. Three seconds later the token still existed, and a new `ONCE` returned the old reply.

**Cause.** The leader took every expiry after the token's original one for its own, and extended it.

**Fix.** From cluster version 4, a command that changes the expiry of a token marks it, and no leader extends a marked token, not even for a slow commit.

**Test.** `TestOnceTokenOfAnEarlierLeaderLastsForItsTTLAfterTheTakeover`, with the token `lengthened`.
