# With 8,192 slot ranges, a routed `SCRIPT LOAD` took 0.8 s

**Found by** an independent test of scripts.

**Cause.** The router [confirmed the owner](script-load-misses-added-shard.md) of each range with a call of its own.

**Fix.** Each shard reports all its slots in one call. Ranges are probed only from the first to the last slot that no shard reports.

**Cost.** None. Shards of 0.5.0 still need a call for each range.

**Test.** `TestKeyspaceCommandsCoverAFragmentedMapWithinTheRequestTimeout`.
