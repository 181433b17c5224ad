# Subscribers of a router lost messages, or got them out of order

**Found by** the simulation and a tester of the router.

| Situation | Cause |
| --- | --- |
| A slot or its leader moved twice before the router had followed | Each node replayed only its own messages. |
| A subscriber had seconds of unread output at a cutover | Its subscription was renewed behind that output, after the replay had expired. |
| A cutover reordered channels | Each channel was replayed by itself. |
| A plain `PUBLISH` passed that of an acknowledged transaction, and a script's passed earlier writes | The router forwarded those messages apart from the replies. |
| Two schedules had a subscriber that never got the last message | Not diagnosed. The code is gone. |

**Fix.** [Messages are data of their slot](../../routed-channels.md), which a router reads with one cursor.

**Tests.** Those of `internal/router/pubsub_test.go`, and the simulation's profiles "routed messages", "cluster channels" and "moving cluster channels", which accept no gap.
