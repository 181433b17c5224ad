# A pipeline continued behind a write that an earlier leader term had dropped

**Found by** seed 2641 of the simulation at 0fb00f59. `INCRBY` was refused, and the transaction behind it on the same slot had run. The code of 0.5.0 has the same check.

**Cause.** A command stopped only if its predecessor's commit had already failed, on the assumption that all commits of a leader term end before the next term begins.
The goroutine that had taken the batch was descheduled for 884 ms before it proposed it, and meanwhile the node lost and regained its leadership.

**Fix.** A command also waits for a predecessor that is still pending from an earlier leader term.

**Test.** `TestPendingFutureOfAnEarlierLeaderTermBlocksItsSuccessor` covers the rule. The seed does not replay on changed code.
