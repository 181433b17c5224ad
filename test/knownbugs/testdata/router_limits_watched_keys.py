"""A router refuses a WATCH of over 100,000 keys. A node commits the same transaction.

Cause: see journal/bugs/requests/router-limits-watched-keys.md. --control connects to the leader.
"""

from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, require_setup, run_reproduction

KEY_COUNT = 100_001


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.start_router()
    connection = Connection(cluster.require_leader("guild").port if IS_CONTROL else ROUTER_PORT)
    reply = connection.run_command("WATCH", *(f"{{guild}}:{index}" for index in range(KEY_COUNT)))
    if reply != "OK":
        require_setup("100000" in reply.replace(",", ""), f"WATCH failed for another reason than its limit: {reply}")
        return [f"WATCH of {KEY_COUNT} keys got {reply}"]
    reply = connection.run_pipeline([("MULTI",), ("SET", "{guild}:total", 1), ("EXEC",)])[-1]
    require_setup(reply == ["OK"], f"EXEC got {reply}")
    return []


run_reproduction(reproduce, memory="512MiB", controller_count=1)
