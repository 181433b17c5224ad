# `ONCE` applied twice if a failover or cutover followed a commit that was slower than its TTL

**Found by** an independent check of [the fix for slow commits](once-token-expires-in-large-entry.md).

**Symptom.** Eight transactions of 25 MB committed on slow followers, each with a `ONCE` of 1 s. The leader was stopped, and a retry 0.03 s after the last reply applied again.

**Cause.** The stored expiry counts from the execution. Only the leader that committed the token knew when that commit ended.

**Fix.** From cluster version 4, a token stores its TTL and the start of that, in the unused count of its record. Every commit of an earlier leader has ended when a leader takes over a slot,
by election or migration, so it counts the TTL from then. The first fix assumed at most 60 s for the commit, because frequent failovers would otherwise keep tokens forever.
With a TTL of 10 s and followers that paused for 75 s, a retry still applied again. Now the extension has no cap, and the token records that it has had one.
This also covers a commit whose outcome was unknown. Storing the later expiry before the reply was rejected: that write can be as slow, and a cutover holds it.

**Cost.** 7 more bytes in each token. After a takeover a token can last for another TTL, up to 8,191 s, and the sweeper writes it once more.

**Test.** `TestOnceTokenOfAnEarlierLeaderLastsForItsTTLAfterTheTakeover`, `TestOneTakeoverRestartsTheTTLOfAToken` and `TestOnceTokenOutlastsACommitThatTakesMinutes`.
