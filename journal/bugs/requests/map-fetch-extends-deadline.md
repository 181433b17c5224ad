# `SCRIPT LOAD` took over 2 s beside a silent shard, and redis-py resent its pipeline

**Found by** an independent test of the router. With the nodes of one shard paused, 10 of 60 pipelines of `RPUSH` and `SCRIPT LOAD` applied twice.

**Cause.** The command first fetches the map, which loses 150 ms at each silent node. Each of its later calls then had a whole timeout.

**Fix.** The calls of `SCRIPT` and `PUBSUB SHARDCHANNELS` share one deadline from the command's start. Each has at least 150 ms, so that a long upload does not fail the checks behind it.

`KEYS`, `DBSIZE` and `FLUSHALL` have work of their own for each part of the slots, and got [another rule](shard-timeouts-add-up.md).

**Test.** `TestFetchOfTheMapCountsAgainstTheTimeoutOfItsCommand`.
