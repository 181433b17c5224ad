# Counts of subscribers were wrong while a router was replaced

**Found by** the test of frameworks, in which Colyseus and socket.io read `PUBSUB NUMSUB` during `SIGUSR2`.

**Cause.** The old router unsubscribed as it sent a connection, and the new one registered it a round trip later. Three more faults had the same kind:
scripts and transactions did not wait for lost filters, the first filter of another router ended that wait, and `UNSUBSCRIBE` replied before the leader knew.

**Fix.** The old router goes on counting what has left, and the leader subtracts what the new one reports as adopted. Both numbers only grow, so the order of the polls
and a change of leader do not matter. The old router leaves after the new one has confirmed. The wait for lost filters moved into the append of a message.

| Other options | Why not |
| --- | --- |
| An ID for each subscription | The leader stores and a renewal sends each of them, always. An `UNSUBSCRIBE` on the new router would not end the old registration. |
| Counts wait during a handover | One slow connection keeps it open for a minute. |

A leader holds both routers' topics until the handover ends. A direct `SPUBLISH` does not wait for lost filters, nor `RESET` for the leader.

**Tests.** `internal/router/subscriber_counts_test.go`, of which five fail without the fix.
