# `ok-to-stop` and `shard add` could both succeed for the same spares

**Found by** an independent check of [the earlier fix](reserved-spare-joins-shard.md), in 5 of 39 attempts that started within 4 ms of each other. The two stops cost the new shard its quorum.

**Cause.** The choice of spares read the reservations without `reservationMutex`, before its commit. Replacements and repairs did the same.

**Fix.** All three hold that mutex from the reading of the reservations to their commit. Their probes run before it. Cost: they wait for a running
check of a stop, which takes seconds if a member is silent.

**Test.** `TestSpareJoinsNoShardBetweenTheCheckAndTheGrantOfItsStop`.
