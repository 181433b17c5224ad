# `shard transfer-leadership` waited for a replacement

**Found by** an independent test of the operator's tools.

**How it showed.** It did not return in 200 s beside a stuck replacement.

**Cause.** It shared its final wait with `replica replace`.

**Fix.** It waits only until the shard serves.

**Test.** `TestStuckReplacementBlocksNeitherATransferNorAnotherSpare`.
