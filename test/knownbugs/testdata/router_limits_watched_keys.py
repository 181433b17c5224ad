"""A router refuses a WATCH of 13,000 short keys, and the EXEC after it returns null. A node commits the same
transaction.

Promise: docs/clients.md, "Limits": watched keys may use a quarter of client memory, and a command may have 1,048,576
arguments. No page names a lower limit for routers.
Trigger: WATCH of 13,000 keys of one hash tag through a router. With --control the client connects to the leader.
Cause: watchSet.reserveKeys (internal/router/watch.go) stops at shardclient.MaxWatchBytes, 896 KiB with 64 bytes for
each key, because the watches must fit one frame. Send them in chunks, or document the limit and change this script.
"""

from harness import IS_CONTROL, Connection, run_reproduction
from limits_support import start_router


def reproduce(cluster):
    cluster.start_cluster()
    connection = Connection(cluster.require_leader().port if IS_CONTROL else start_router(cluster).port)
    watch_reply = connection.run_command("WATCH", *(f"{{guild}}:member:{index}" for index in range(13_000)))
    exec_reply = connection.run_pipeline([("MULTI",), ("SET", "{guild}:total", 1), ("EXEC",)])[-1]
    return [] if exec_reply == ["OK"] else [f"WATCH: {watch_reply}; EXEC: {exec_reply}"]


run_reproduction(reproduce)
