# An import finished with outdated delivery counts and missing consumers

**Found by** a review of the documented limits.

**How it showed.** After a consumer had read its history at the source, the imported entry had its earlier count and time. A dead-letter rule then saw too few deliveries, and `XAUTOCLAIM` too long an idle time.

**Cause.** The source replicates neither that read nor every new consumer, and the comparison left both out.

**Fix.** `--finish` creates the missing consumers, and sets the count and time of each delivery whose count differs. `XCLAIM` would drop a pending entry that is deleted from the stream, so that case is a difference, which `--repair` copies.
A consumer's own `idle` and `inactive` times remain those of a replica.

**Cost.** One more request for each group, and two for each such delivery, during the pause.

**Test.** `TestFinishCopiesTheDeliveriesThatTheSourceDoesNotReplicate` in `test/importexport`.
