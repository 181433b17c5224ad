# A plan ignored disk space directly after a controller failover

**Found by** an independent test of the core, as a lead from the code.

**Symptom.** `shard drain --dry-run` planned 203 MB for three disks of 400 MiB. Directly after the controllers' leader had stopped, it planned all 309 MB.

**Cause.** The planner limited a disk only if it had a heartbeat with the free space, and a new leader has none. It then also ignored the spare bytes that the node had just reported.

**Fix.** Without a heartbeat, the planner uses the spare bytes as the free space.

**Cost.** They exclude the disk reserve, so for a few seconds after a failover a plan moves less to a nearly full disk (118 MB above), and a drain that barely fits must be repeated.

**Test.** `TestPlannerLimitsDiskSpaceBeforeTheFirstHeartbeat`.
