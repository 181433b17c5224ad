# After a leader's restart, reads of node-redis with useReplicas kept failing

**Found by** the developer of [the earlier fix](../clients/leader-notice-breaks-replica-reads.md).

**Cause.** The client had read the map after the handover. It then took the notice for the removal of the former leader and destroyed that connection, but kept the node as a replica.

**Fix.** At each new term, the shard's own nodes send such a client an empty notice with the same sequence number, so it drops the later one. A client without replicas has no `READONLY` connection, and still acts on the notice.

**Test.** `TestReplicaClientGetsAnEmptyNoticeForItsOwnShard` (removed in 63e59472) in `internal/server`. The reproduction passed three runs of four restarts.
