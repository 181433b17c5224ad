# A new leader took the snapshot's rate during an outage for the destination's capacity

**Found** in a test of migrations: the source's leader changed with 1 GB of lag while the destination was cut off, and the moving slots were throttled to 33 writes/s.
After the [first fix](throttle-never-ends.md), the protocol's simulation still showed it if the snapshot was slow for 2 s before it stopped. Writes at half of the
destination's 500 a second were throttled to 41, and `--on-divergence refuse` rolled back.

**Cause.** Without an import limit, the snapshot's peak rate counts as the capacity once the lag exceeds 64 MiB. That margin is also the time in which the peak is measured.
A new leader inherits the lag but not the peak, so it acted on its first window.

**Fix.** 64 MiB must also have been written during the windows in which this leader measured the snapshot. Each change of leader can therefore add that much lag.
A snapshot that progresses slowly for that long still starts a throttle, which rises with the snapshot's rate. Above 45 MB/s of writes, one window is that long.

**Test.** `TestOutageAfterALeaderChangeIsNoSampleOfCapacity`, `TestNewLeaderDetectsDivergenceDuringTheSnapshot`. On real processes, a complete cut of about 15 s with a change of leader
and 270 MB of lag started no throttle in two runs, even before this fix.
