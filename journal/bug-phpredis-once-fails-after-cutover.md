# Every `ONCE` of phpredis failed after a cutover

**Found by** an independent test of the stock clients.

**How it showed.** After the slot had moved, 100 of 100 purchases on one `RedisCluster` threw.

**Cause.** phpredis sends `ONCE` only with `rawCommand`, which neither follows `MOVED` nor corrects the map.

**Fix.** A node forwards `ONCE` for a connection that has sent no `HELLO`, library name or pipeline. That costs such clients one hop until another command corrects their map.

**Test.** `TestOnceOfPHPRedisIsForwarded`.
