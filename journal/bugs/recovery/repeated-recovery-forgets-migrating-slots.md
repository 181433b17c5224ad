# A repeated `force-recovery --accept-stale-map` forgot the migrating slots

**Found by** a review of the forced recovery. It was not shown on real processes.

**Cause.** An attempt saves the slots that the controllers report as migrating, and can then be refused. A repetition without controllers replaced them by none, so the survivor could serve slots whose handoff it had lost.

**Fix.** The file records the replica's generation, and an attempt in the same generation keeps the earlier slots.

**Cost.** Those slots are suspended even if their migration has rolled back between the attempts, until the controllers resolve them.

**Test.** `TestRepeatedRecoveryKeepsTheMigratingSlotsOfAFailedAttempt`.
