# A mistyped `--shard` survived its correction

**Found by** an independent test of the operator's tools.

**How it showed.** A node that was restarted with the right shard kept waiting for the wrong one.

**Cause.** Only the first registration stored the shard.

**Fix.** The controller forgets a waiting node whose shard has changed, and registers it again.

**Test.** `TestWaitingNodeFollowsItsCorrectedShard`.
