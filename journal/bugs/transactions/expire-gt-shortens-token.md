# `EXPIRE` with `GT` shortened a `ONCE` token

**Found by** an independent check of the leadership and migration fixes. A pipeline of `ONCE t 10` and `EXPIRE t 12 GT`, retried after 15 s without a quorum, applied twice.

**Cause.** [Every expiry that a client sets](expire-ignored-on-token.md) kept leaders from counting the TTL from the commit.

**Fix.** `GT` changes only the stored expiry, so a slow commit still extends the token. Without `GT` the client has asked for that exact time, and it wins. The manual now says so.

**Test.** `TestOnceTokenOfAnEarlierLeaderLastsForItsTTLAfterTheTakeover` in `internal/shard`, with the token `greater`.
