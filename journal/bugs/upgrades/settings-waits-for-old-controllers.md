# `slotkv settings` took 75 s while a controller of 0.4.0 led

**Found by** an independent test of a rolling upgrade.

**Cause.** The command read the catalog. A missing method counts as a process that is starting, so three seeds each retried for 25 s, and then reported that no leader had answered.

**Fix.** The status has the controllers' cluster version. `settings` and `restore` check it before they use the catalog.

**Test.** `TestRequiredWatchesAndDeadlinesFollowARollingUpgrade` (removed in 780ab048) in `test/e2e`.
