# Large transactions refused each other if one took over 2 s

**Found by** three tests of large requests, which failed on a slow machine.

**Symptom.** Transactions that each fit client memory got `OOM`.

**Cause.** The lease on client memory ended after 2 s, even while the node was executing its request. A request that waited for the lease gave up after the same time.

**Fix.** Only the time for which the holder waits for its client or for a key counts against the 2 s. A lease, and the wait for one, end after 20 s in any case, so `OOM` can now take that long.
A request that has waited over 2 s runs only if its client is still connected, because the client may have resent it.

**Test.** `TestLeaseCountsOnlyIdleTimeUpToItsLimit`. The three tests use the default lease again.
