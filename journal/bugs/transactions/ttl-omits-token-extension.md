# `TTL` omitted the extension of a `ONCE` token

**Found by** a review of the documented limits.

**Cause.** The leader extended a token after a slow commit or a takeover only when its stored expiry had passed, so `TTL` reached 0 and then rose.

**Fix.** `TTL` and its variants apply the same extension to their reply.

**Cost.** A follower passes `TTL` of such a token to its leader.

**Test.** `TestOnceTokenOfAnEarlierLeaderLastsForItsTTLAfterTheTakeover`.
