# KEYS and stream reads stalled PING for seconds

**Found by** an independent test of the limits.

**Cause.** Commands on the whole shard shared the class of `PING`, and so did `XREAD`, `XREADGROUP` and `MSETEX`, whose keys the classification missed.

**Fix.** The first have their own class, and the keys are found. The classification also no longer parses the input of an unauthenticated client, whose result it discarded.

**Test.** `TestOnlyCommandsOfTheConnectionShareTheClassOfPing` in `internal/server`.
