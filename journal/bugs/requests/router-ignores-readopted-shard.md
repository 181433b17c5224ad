# A router never used a shard again that a map had listed as removed

**Found by** an independent test that recovered the controllers from two nodes with an old map.

**Cause.** The mark of a removed shard was never cleared.

**Fix.** A current map that lists the shard clears it.

**Cost.** None.

**Test.** `TestShardServesAgainAfterAMapHasListedItAsRemoved`.
