# One blocked read ended pruning

**Found by** an independent test of the archive on real processes.

**How it showed.** After an open that never returned, nothing was pruned until the next change of leader, without a warning.

**Cause.** The pruner and the audit had no timeout.

**Fix.** Each request of the archiver has one minute. A limit for the whole run would fail a large archive every time.

**Cost.** None.

**Test.** `TestEveryRequestToTheArchiveHasATimeout` in `internal/node/archiver`.
