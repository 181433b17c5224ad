# A migration to a destination with rounds of a second never reached its cutover

**Found by** `TestCutoverOfAnOverloadedShardPausesWritesForAtMost500Milliseconds`, in one schedule with both shards overloaded. The source reconnected about once a second for 90 s, with its writers throttled.

**Cause.** The timeout for an acknowledgement doubles when it expires, and any progress reset it. The changes had committed although their acknowledgement was late, so the probe after each reconnect showed progress.
No change was ever acknowledged, and only that starts a hold. Each reconnect also discarded the throttle's measurement, and the progress kept the export from counting as stalled.

**Fix.** After the snapshot, only changes that are acknowledged within half of the initial timeout reset it.

**Cost.** While rounds take over 0.5 s, as under a low import limit, each timeout doubles the next, up to 7.5 s. A silent leader of the destination is then noticed later.

**What remains.** That test's case with both shards paused for 924 ms on one of eight seeds, with and without this fix. It was not traced. The likely cause is the longer hold that [slow disks](slow-disks-fail-migrations.md) get after failed attempts.

**Test.** `TestAckTimeoutGrowsAlthoughUnacknowledgedChangesCommit`.
