# A router refused a `WATCH` of 13,000 keys

**Found by** an independent test of the guards and limits. A node commits the same transaction.

**Cause.** The watches of a transaction had to fit the frame of its request.

**Fix.** Those beyond the frame precede the commands in the payload, under a name that is no command. A node of 0.5.0 therefore refuses the transaction, and never runs it without them.

**What remains.** A connection can watch 100,000 keys, and gets an error beyond that. The leader keeps about 131,000 for all routed clients, so a larger set would evict itself and conflict forever.
A few such sets at once make other transactions of the shard conflict too.
Beyond the frame, a client's own change of a consumer group can count as a conflict.

**Test.** `TestWatchesBeyondOneFrameDetectConflicts`. The expected failure `router_limits_watched_keys` shows what remains.
