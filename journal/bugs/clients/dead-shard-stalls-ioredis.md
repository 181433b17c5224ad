# While one shard was down, ioredis stalled on all others

**Found by** an independent test of the stock clients. With the three replicas of one shard killed, reads of the healthy shards took 7 s at the median, and the delay kept growing.

**Cause.** [The hold of a redirect to a dead leader](ioredis-reorders-pipeline-after-kill.md) applied to every batch, however long that node had been dead. ioredis retries the dead node's commands over its connections to the healthy ones, so each of those served one batch in 450 ms.

**Fix.** A node holds such redirects only until its pings of that address have failed for 450 ms. From then on it pings once a second, which also ends the wait of 100 ms in each batch for a leader whose pings time out. The same reads now take 1 ms at the median, and at most 455 ms.

**Cost.** If a failover takes longer than that, later pipelines get no hold and can be reordered.

**Test.** `TestRedirectOfIoredisIsNotHeldWhileAShardStaysDown` in `internal/server`.
