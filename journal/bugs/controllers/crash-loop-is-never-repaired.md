# A replica in a crash loop was never replaced

**Found by** reading the code.

**How it showed.** A follower that was killed every second was still a replica after 90 s, with a repair delay of 10 s and a spare.

**Cause.** Each start reset the silence that a repair waits for.

**Fix.** Three or more consecutive runs that end without notice within a minute are a crash loop. One that lasts for the repair delay causes a repair, and a repair chooses no spare that is in one.
An election of the controllers starts the count again.

**Test.** `TestCrashLoopingReplicaIsReplaced` and `TestCrashLoopConsistsOfShortRunsWithoutAPlannedStop`.
