# A starting node served an empty slot map

**Found by** an independent test of the stock clients. node-redis clients that connected during a restart failed for good. ioredis closed its connections, which dropped its `WATCH` and lost 72 increments.

**Cause.** A node serves clients before it has loaded its map, and the map commands had no error for that.

**Fix.** `CLUSTER SLOTS`, `SHARDS` and `NODES` are held for 450 ms, and then answer `UNAVAILABLE`, after which clients ask another node. A redirect waits for the map in the same way.

**Test.** `TestStartingNodeServesNoEmptyMap` in `internal/server`.
