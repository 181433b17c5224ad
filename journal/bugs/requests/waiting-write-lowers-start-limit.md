# One write that timed out behind a large write made its shard refuse requests early

**Found by** an independent test of the core, in a recorded history. 0.5.0 did not have it.

**Symptom.** A routed `ZADD` timed out behind a `ZUNIONSTORE` of 3 s. For the next 10 s, a `SET` on another slot that waited 0.65 s for its lock was refused, with over 1 s left.

**Cause.** [The start limit](short-script-extends-the-deadline.md) falls after a long command has run in vain. It measured from the request's arrival, and the `ZADD` had run once before it found the large write and waited.

**Fix.** A command that ends soon after its last restart does not lower the limit.

**Test.** `TestCommandThatHasOnlyWaitedLowersNoLimit`.
