# `shard remove` during an upgrade from 0.1.0 left an unusable spare

**Found by** an independent test of the operator's tools on real processes. A later repair chose that spare and never finished.

**Cause.** Nodes of 0.1.0 delete their replicas at once. The upgraded node then had no quorum to commit the retirement of the shard.

**Fix.** The command refuses a shard with a running node of 0.1.0. The check is in the command line, because the controllers' leader may run 0.1.0 too, so an earlier command line lacks it.
Refusing only mixed shards failed: a node that is still starting looks like one of 0.1.0.

**Test.** `TestShardIsNotRemovedDuringItsUpgradeFromRelease010` (removed in 89e9f385).
