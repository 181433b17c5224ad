# With ioredis's `scaleReads`, a pipeline that wrote and read one key failed without any fault

**Found by** a review of the tests that changed after 0.4.0, in which `GET`, `INCR`, `GET` worked.

**Cause.** [The forwarding of such pipelines was deleted](../../rules-for-single-libraries.md). The follower redirected the write, and refused the read that could have overtaken it.

**Fix.** A follower again forwards the writes of its input buffer if that reads and writes one key. Each waits for its commit, so the order holds.
The rule uses no timer, and forwards no transaction: that part [lost a write](transaction-after-forwarded-write-fails.md).

**Cost.** One round trip and one commit for each such write. A pipeline with a transaction, or one that exceeds the buffer, can still get the error.

**Test.** `TestFollowerForwardsAPipelineOfIoredisThatWritesAndReadsAKey`. The script `read_overtakes_write_after_cutover` requires the replies of 0.4.0 again before its first cutover.
