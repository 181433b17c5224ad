# node-redis fails commands with `Disconnects client` at a handover (open)

**Found by** an independent test of the stock clients. 11 of 2,582 commands failed during ten handovers. With Valkey Cluster 9.1, 12 of 7,645 failed during ten `CLUSTER FAILOVER` commands.

**Cause.** After the first `MOVED` it reads the map, and keeps sending to the former leader meanwhile. It then destroys that connection without waiting for the replies.

**No fix.** A command that is in flight at that moment fails whatever the node answers. These were ruled out from its source, and not built:

- A map that still lists the former leader as a primary would send `SCAN` and `FLUSHALL` to one shard twice.
- An `SMIGRATED` push makes it wait for the replies, but also move its queued transactions to another node [without their `WATCH`](leader-notice-drops-watch.md). That would trade an error for a lost write.

**Tried, and not kept.** The former leader forwarded all plain commands of node-redis. The script then passed, but only because the client never left that node.
When leaders were stopped with `SIGTERM`, 4 of 3,225 commands failed, against 3 of 2,476 without the change.

**Test.** The known-bug script `node_redis_fails_commands_at_handover`. It also checks that a repeated `ONCE` applies exactly once.
