# Idle relayed streams filled a leader's peer port

A read-only user opened 1,100 streams with `RELAY` to a follower. `ok-to-stop` and `migrate` then had no result.

**Found by** an independent test of the guards and limits.

**Cause.** Each took a connection of the leader's peer port, whose limiter never evicts a stream. Its further descriptors were in no quota.

**Fix.** A relayed stream leaves the peer limit once it is accepted, and counts toward the limit of clients on both nodes.

**Cost.** A node serves one relayed stream for each 1.5 MiB of `--memory`.

**Test.** `TestRelayedStreamsDoNotCountAsPeers`, `TestRelayedStreamsLeaveRoomForClients`.
