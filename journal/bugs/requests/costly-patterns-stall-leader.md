# 3,000 patterns of 1 KiB stalled the writes of slot 0's leader for seconds

**Found by** an independent test of the limits.

**Cause.** Each message was matched with every pattern, in time quadratic in their sizes, under a mutex that the node's poller also took.

**Fix.** The index of the message log has a mutex for each slot, which the poller does not take. It also bounds the bytes of all patterns that can backtrack. Pushed subscriptions of older routers keep the old path.

**Cost.** A new limit, which patterns such as `room:1:*` and `*:events` do not count against.

**Test.** `TestCostlyPatternsHaveOneLimitForAllClients` in `internal/router`.
