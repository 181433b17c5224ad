# ioredis subscribers received nothing after a migration

**Found by** an independent test of the stock clients.

**Cause.** After `sunsubscribe` ioredis reads the map once, from a random node, which may learn of the cutover some milliseconds later.

**Fix.** For that client the push is repeated after 0.1, 1 and 5 s. Delaying the first one would lose more messages.

**Test.** `TestSunsubscribeIsRepeatedForIoredis` in `internal/server`.
