# A restore returned the outdated copy of a slot after `--accept-stale-map`

**Found by** a test on real processes.

**How it showed.** Two shards archived the slot, and the restore chose the later span.

**Cause.** The reader counted covered slots, and never checked that each has one history.

**Fix.** Two histories are a fork, which is refused. A repair of the ownership records which copy was outdated.

**Cost.** A new field of the ownership records, with cluster version 6. Before that, a fork stays refused.

**Test.** `TestOutdatedCopyAfterAStaleMapIsNeverRestored` in `test/archive`, and `TestForkIsRefusedUntilOneCopyIsRevoked` in `internal/node/changelog`.
