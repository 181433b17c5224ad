# `cluster_is_ready` was 1 while a fence refused every command

**Found by** an independent test of the operator's tools.

**How it showed.** After an interrupted restore, `slotkv status` failed with "not every slot is served", and the metric stayed 1.

**Cause.** Only the command tested for fenced slots.

**Fix.** Both use `ServesAllSlots`. So the metric is also 0 during a restore or a live import that succeeds.

**Test.** `TestMetricsReportAFence`.
