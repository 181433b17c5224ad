# A PUBLISH behind a failed shard was refused, with the rest of its slot

**Found by** an independent test of clients.

**Cause.** It waits for all earlier commands, and was then sent with no time left.

**Fix.** After a batch has timed out, the requests that are still unsent have 150 ms more. A new timeout would pass a client's 2 s.

**Cost.** Such a pipeline may take 1.95 s.

**Test.** `TestPublishBehindAFailedShardRunsWithinTheClientTimeout`.
