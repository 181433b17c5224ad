# phpredis returns false for a refused plain write (open)

**Found by** an independent test of the stock clients. Without a quorum, `set()` returned false, which a program that only catches exceptions misses.

**Cause.** phpredis throws only for `CLUSTERDOWN`. With Valkey Cluster 9.1 it also returns false for `NOREPLICAS` and `OOM`, but throws once the cluster is down.

**No fix.** The answer is true, because false means only failure for these commands, unlike [for a pop](bug-phpredis-reads-refused-write-as-result.md). A node cannot tell phpredis from other plain clients,
so the prefix `CLUSTERDOWN` would break those that compare a write's error with the documented `UNAVAILABLE` or `OOM`.

**Test.** The known-bug script `phpredis_returns_false_for_refused_write`. It also checks that `getLastError()` reveals the refusal.
