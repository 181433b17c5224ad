# `archive stop` did not wait for a drained shard

**Found by** an independent test of the archive on real processes, once.

**How it showed.** Directly after an outage, the stop succeeded and left a shard's backlog as a permanent gap.

**Cause.** It waited until the present was restorable. The base of the slots' new owner was enough for that.

**Fix.** It also waits for each shard that has not archived its log up to a change of its slots.

**Cost.** None.

**Test.** `TestStopWaitsForAShardThatHasGivenAwayItsSlots` in `test/archive`.
