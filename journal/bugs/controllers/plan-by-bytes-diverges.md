# Plans by bytes missed their tolerance, and moved data to the largest shard

**Found** by an independent test of migrations. It ran `rebalance --by bytes` three times on uniform keys after `shard add`.

**Cause.** The estimate of one slot includes a whole block of each table that overlaps it. The planner added these up, and the excess differed among the shards.

**Fix.** A slot is charged what it adds to the estimate of its predecessor, so the sizes add up to that of their range. That takes a second lookup for each slot, and a slot
smaller than a block may show 0 bytes. The deviation was then 3% after each plan.

**Test.** `TestStoredBytesCountASharedBlockOnce`.
