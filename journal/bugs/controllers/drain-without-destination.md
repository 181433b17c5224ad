# A drain reported success although the shard kept its slots

**Found** by an independent test of migrations. With the only other shard paused, `slotkv shard drain` completed and exited with 0.

**Cause.** The planner omits silent shards and those without disk space, and a plan without moves completes at once.

**Fix.** The controllers' leader refuses a drain whose moves do not cover every slot. A dry run still shows the partial plan.

**Test.** `TestDrainWithoutAReachableDestinationIsRefused` in `test/migration`.
