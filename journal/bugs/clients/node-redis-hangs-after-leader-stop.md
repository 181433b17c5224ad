# With useReplicas, commands of node-redis stayed pending forever after a leader's planned stop (partly open)

**Found by** an independent test of the stock clients. It needs a client that is short of CPU time: with nine clients and the cluster on two cores, five connections hung in 75 restarts.

**Cause.** When a leader becomes a replica, node-redis calls `close()` on its connection, which waits for the outstanding replies. From then on it ignores an end of file. The node closed the connection 300 ms after its handover, which a slow client's last commands could miss.

**Fix.** A stopping node waits up to 2 s until node-redis has closed the connections that it has redirected in the last 10 s. Then none hung in 76 restarts.

**Tried.** Resetting the connection also ended the hangs. But a client that writes before it reads then loses the replies in its receive buffer, such as that of a pop.

**Cost and limit.** A stop can take 2 s longer. A client that needs longer than that to read the map can still hang; the fault is in node-redis.

**Test.** `TestStoppingNodeWaitsForARedirectedConnectionOfNodeRedis` in `internal/server`. The known-bug script `node_redis_hangs_after_long_stall` shows the rest, and checks that `rejectInFlight` avoids it. With its stall shortened to 0.8 s, it failed before the fix and passes now. With Valkey Cluster 9.1 the same client hangs at `CLUSTER FAILOVER` and SIGTERM.
