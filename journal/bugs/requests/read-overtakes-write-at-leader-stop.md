# With ioredis's scaleReads, a pipeline is reordered when its leader stops (open)

**Found by** an independent test of the stock clients. 9 pipelines were reordered during 23 restarts with SIGTERM. Valkey Cluster 9.1 with two replicas does the same at `CLUSTER FAILOVER`.

**Cause.** [As at a cutover](../clients/read-overtakes-write-in-long-pipeline.md), the former leader redirects the pipeline, and ioredis resends each write to the new leader and each read to a follower.

**No fix.** Its connection to a leader has no `READONLY`, so any other reply would apply to all users of ioredis. These were ruled out from its source:

- Forwarding leaves its map unchanged, so it stays on the stopping node until the connection breaks, and then resends writes with an unknown outcome.
- After `CLUSTERDOWN` it repeats a pipeline whole, but fails one whose first writes have run, and sends concurrent single commands to random nodes.
- Refusing the reads would fail pipelines that now work without `scaleReads`.

**Tried, and not kept.** With every plain command of ioredis forwarded, the script and a variant passed five of five runs; without that, 3 of 3 showed the bug. But the client then never learns of a cutover or handover,
and a kill of the forwarding node would make it resend writes that have run.

Forwarding only on a stopping node passed one run of the script, but 10 stops under nine concurrent pipelines still reordered 13, against 63 without it.
The probable cause is the close, after which ioredis resends each unanswered command on its own. So every user of ioredis would stay on the node until a disconnect, and the order would still not hold.

**Test.** The known-bug script `read_overtakes_write_at_leader_stop`. It also checks that a transaction keeps the order.
