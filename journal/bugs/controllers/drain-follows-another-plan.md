# `shard drain` exited with 0 for another plan with the same ID

**Found by** an independent check of [the earlier fix](lost-plan-reported-as-continuing.md).

**How it showed.** The command was suspended while the controllers returned to old disks and ran another plan. It printed that plan as completed, and the shard kept its slots.

**Cause.** Such controllers assign a plan's ID again, and the command compared only the ID.

**Fix.** It also compares the creation time, and reports its plan as lost if that differs.

**Test.** `TestRebalanceDoesNotFollowAnotherPlanWithTheSameID`.
