# Every `ONCE` of phpredis fails after a cutover (open)

**Found by** an independent test of the stock clients. 100 of 100 purchases threw, until the program created a new `RedisCluster`.

**Cause.** phpredis sends `ONCE` with `rawCommand`, which neither follows `MOVED` nor corrects its map.

**Tried and reverted** (a5c56aee). Nodes forwarded `ONCE` for connections without `HELLO`, a library name or a pipeline. That ended the failures, but phpredis cannot be told from other plain clients.
Those were then served by a former owner, which `TestChaosHistoriesKeepPromises` reports as a misrouted request.

**Test.** The known-bug script `phpredis_once_fails_after_cutover`.
