# A connection's late messages on two slots can change their order (no longer promised)

**Found by** independent tests of clients and of the router. A connection runs a script that publishes on slot A, gets the reply before slot 0 has the message, and runs one on slot B. The second message arrived first in two cases:

- After an outage of slot 0 of 6 s, if another connection had published from a script on slot B (4 of 10 rounds).
- If only the router was cut off from slot 0, so that the slots forwarded their own messages (3 of 3).

**Cause.** Only the router knows the order of a connection. Whoever else forwards a message of slot B also forwards the earlier ones, because the order of a slot [has precedence](script-message-passes-its-pipeline.md).

**Tried.** The router set `HasOutboxBacklog` while the connection has a late message, so that the node refused the second script. From 1.8 s into an outage of slot 0, every further script or transaction that publishes was then rolled back, on all healthy shards.
Four tests of outages failed, one of them in the middle of a pipeline. That turns the outage of one shard into one of the whole application, and most clients use a pool of connections, which has no order to protect. It was undone.

**Not built.** Each message could store its connection's predecessor, which slot 0 would fetch first. These dependencies follow answered commands, so they have no cycle. But they change the stored message, and a forwarding would depend on further shards.

**Since 0.7.0** messages of scripts [keep their order only within a slot](../../router-deadlines-and-credit.md#messages-of-scripts), and the two expected failures are removed.
