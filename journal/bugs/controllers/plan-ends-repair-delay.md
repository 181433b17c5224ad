# A plan during an outage cancelled the repair delay after it

**Found by** an independent test of the operator's tools.

**Symptom.** Intact replicas that returned 5 s after the first machine of their zone were rebuilt, with a delay of 15 s.

**Cause.** The delay counted from the end of the pause, which the plan had ended long before.

**Fix.** It counts from the end of the mass failure.

**Test.** `TestRepairDelayFollowsTheEndOfAnOverriddenPause`.
