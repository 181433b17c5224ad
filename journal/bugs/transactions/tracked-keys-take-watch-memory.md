# Idle client-side caches made WATCH and blocking commands fail with OOM

**Found by** an independent test of the stock clients. 30 idle valkey-go clients that had read 10,000 keys each were enough.

**Cause.** Tracked keys could take the whole budget that they share with watches, subscriptions and blocked commands.

**Fix.** A key is tracked only while half of the budget is free. Cost: caches can hold half as many keys.

**Test.** `TestTrackedKeysLeaveMemoryForWatchesAndQueues` in `internal/server`.
