# A standby did not notice its own forced recovery

**Found by** reading the code.

**How it showed.** The recovered shard lacked changes before the cut. The follower went on, and a promotion reported that cut as consistent.

**Cause.** The cut is in one slot, and nothing tied it to the logs of the other shards.

**Fix.** The state holds the generation of each shard at the start of the standby. A shard with another one refuses the steps, and the commands record the loss in the state, so that it outlasts the shard.
Copying again from an earlier cut would repair the slots, but no record says which cut the survivor had.

**Test.** `TestStandbyReportsItsForcedRecoveryUntilItIsCreatedAgain` and the two tests after it in `test/archive`.
