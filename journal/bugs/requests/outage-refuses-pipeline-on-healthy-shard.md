# One command for a failed shard got a pipeline's commands on a healthy one refused

**Found by** an independent test of the router. At 1,100 commands a second, 4,000 of 6,000 were refused.

**Cause.** The stall had reduced every timeout to 450 ms, which starts up to 1,024 commands ahead.

**Fix.** Each answered command returns 1 ms of the reduction to the unsent ones. No request gets more than its whole timeout, and no batch more than 450 ms of it.

**Cost.** None.

**Test.** `TestFailedShardCausesNoRefusalsOnAHealthyOne`.
