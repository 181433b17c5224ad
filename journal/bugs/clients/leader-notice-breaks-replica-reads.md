# The notice of a new leader broke node-redis with useReplicas

**Found by** an independent test of the stock clients. The client never left a paused leader, and after a handover a third of its reads failed.

**Cause.** It rejects a destination that it knows as a replica, and it closes its connection to the source, which may be a live follower.

**Fix.** A notice is sent only once the former leader answers no ping, and the announcers' maps then omit that node for 10 s. A connection with `READONLY` gets a notice that names the announcer's own leader, whose `MOVED` makes the client read the map.
That one is sent only if the pings time out. For a killed leader it hung the client in one of two runs of `TestNodeClients`, and in six of six when it was delayed until the controllers had marked the node as down.
A planned stop [needed another fix](../requests/leader-stop-breaks-replica-client.md).
Cost: a paused leader is announced 250 ms later. By its source, a client with `useReplicas` that has an unwritten command for the paused leader at that instant [still waits for it](leader-notice-drops-watch.md).

**Test.** `TestNodeClients` in `test/clients`, and `TestSilentFormerLeaderLeavesTheMapBeforeItsNotice` (removed in 63e59472) in `internal/server`.

**Later.** [The notices were removed](../../leader-notices-removed.md), with their guard and its tests.
