# `ONCE` applied twice if a failover or cutover followed a commit that was slower than its TTL (partly fixed)

**Found by** an independent check of [the fix for slow commits](once-token-expires-in-large-entry.md).

**Symptom.** Eight transactions of 25 MB committed on slow followers, each with a `ONCE` of 1 s. The leader was stopped, and a retry 0.03 s after the last reply applied again.

**Cause.** The stored expiry counts from the execution. Only the leader that committed the token knew when that commit ended.

**Fix.** From cluster version 4, a token stores its TTL and the start of that, in the unused count of its record. Every commit of an earlier leader has ended when a leader takes over a slot,
by election or migration, so it counts the TTL from then. It assumes at most 60 s for the commit, because frequent failovers would otherwise keep tokens forever.
This also covers a commit whose outcome was unknown. Storing the later expiry before the reply was rejected: that write can be as slow, and a cutover holds it.

**Cost.** 7 more bytes in each token with a TTL below 6,000 s. After a takeover such a token can last up to 60 s longer, and the sweeper writes it once more.
A commit that takes over 60 s still uses up the TTL by the excess.

**Test.** `TestOnceTokenOfAnEarlierLeaderLastsForItsTTLAfterTheTakeover` and `TestTakeoversExtendATokenByAtMostTheLongestCommit`.
The known bug `once_token_expires_during_long_commit` shows the remainder: with a TTL of 10 s and followers that paused for 75 s, a retry right after the commit applied again.
