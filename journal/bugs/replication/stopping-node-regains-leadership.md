# A stopping node got its leadership back, and ioredis lost updates

**Found by** an independent check of planned stops. Six clients incremented a counter under `WATCH`, and one SIGTERM lost up to five increments.

**Cause.** A node hands over once and then waits up to 2 s for clients. The controller's spreading of leaders could hand the shard back meanwhile. Clients watched on the node again, it closed their connections, and ioredis sent the transactions to the next leader.

**Fix.** After SIGTERM a replica refuses transfers of leadership, and says so in its heartbeat responses. Its leader then neither chooses it nor reports it as a candidate. It can still win an election, which the shard may need.

**Cost.** The heartbeat response has a new bit, which earlier releases ignore. A transfer that such a leader begins, or one that begins before the next response, pauses writes for 400 ms and fails.

**Test.** `TestStoppingFollowerIsHandedNoLeadership` and `TestStoppingFollowerRefusesATransferThatHasBegun` in `internal/raft/core`.
