# A throttle outlived its cause

**Found** by an independent test of migrations. It was still on 40 s after a burst of 3 s, and would have rolled the migration back after 10 minutes.

**Cause.** Under an import limit, and once the stream had caught up, nothing ended or raised a throttle. So a rate that was measured across an outage stayed too.

**Fix.** It ends after a window in which it was not overdrawn, or in which the stream kept up. The 10 minutes count all throttles of an export. A window counts toward the snapshot's
peak rate only with progress in each half. Rates of 3 and 33 writes/s had been seen after outages; [a second cause](throttle-from-outage-rate.md) remained.

**Test.** `TestThrottleEndsAfterABurst`, `TestInterruptedSnapshotIsNoSampleOfCapacity`.
