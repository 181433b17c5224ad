# After a reconnect, a client never regained thousands of shard channels

**Found by** an independent test of clients. node-redis and ioredis resubscribed to 8,000 shard channels. The router closed the connection after about 4 s, and each reconnect started again. No release has this bug.

**Cause.** Both send one pipelined `SSUBSCRIBE` for each channel, and the first of a slot waits for a commit. The router took a pipeline below 1,000 commands a second for stalled, and gave the next subscription no time.
A subscription that times out closes its connection.

**Fix.** The wait for a successful subscription, or for the end of one, is no stall.

**Cost.** A command behind such a pipeline has its whole timeout, however long the subscriptions have taken.

**What remains.** The subscriptions run one after another. On a busy machine, 8,000 took 20 s, and over 35 s in two other runs. They took about 9 s in 0.5.0.

**Test.** `TestSlowPipelineOfSubscriptionsKeepsItsTimeout`.
