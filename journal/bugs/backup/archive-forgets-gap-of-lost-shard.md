# `archive status` counted no gap after the loss of a whole shard

**Found by** a test on real processes.

**How it showed.** It showed 0 gaps beside two ranges of restorable times.

**Cause.** The count was in the shard's own state, which was lost.

**Fix.** The gaps come from the location, and each shard counts at least those in its slots.

**Cost.** None.

**Test.** `TestLossOfAWholeShardCountsAsAGap` in `test/archive`.
