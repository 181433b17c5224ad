# phpredis read a forwarded refusal as a missing key

**Found by** an independent check of the forwarding. With reads from followers, `get()` returned `false` for an existing key throughout `restore --replace` of its slot.

**Cause.** The follower passed on the leader's `UNAVAILABLE` without the prefix `CLUSTERDOWN`, which makes phpredis throw. So did a node that forwarded a command under `WATCH`.

**Fix.** The forwarding node adds the prefix, as it does for its own refusals.

**Test.** `TestForwardedRefusalOfPHPRedisIsNoMissingKey` in `internal/server`.
