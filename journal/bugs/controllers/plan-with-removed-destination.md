# A plan completed although the destination of a move had been removed

**Found** by a reading of the code.

**Cause.** Such a move was skipped like one whose slots had already left their source.

**Fix.** The move fails, and with it the plan. This changes a replicated decision, so the leader requests it only from cluster version 4 on.

**Test.** `TestPlanFailsAfterItsDestinationWasRemoved`.
