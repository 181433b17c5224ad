# A direct client's cache stayed stale while its own request waited for a stalled disk

**Found by** a review of [the fix for a stalled former leader](stalled-former-leader-is-silent.md).

**Cause.** The blocked worker owns the connection, so its invalidations waited until the stall ended, while the new leader accepted writes.

**Fix.** A node with a stalled store that does not lead shuts down a connection whose invalidation has waited for a second. Its client then drops the cache.

**Cost.** The cache can be stale for 3 s after the handover. The blocked request has an unknown outcome, as after a timeout.

**Test.** `TestStalledStoreDisconnectsOnlyACacheThatGetsNoInvalidation` holds the connection in place of a stalled disk.
