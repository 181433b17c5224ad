"""If the replies of concurrent GETDEL together exceed the router's `--client-memory`, values are deleted and lost.

Trigger: the clients pause for over a second before they read.
Cause: the node does not know the router's budget, and a router under pressure disconnects a client that does not read.
See journal/bugs/requests/results-above-client-memory-are-lost.md.

--control has the default budget.
"""

import time

from harness import IS_CONTROL, MIB, ROUTER_PORT, Cluster, Connection, encode_command, run_reproduction
from leads_support import read_key, start_router

KEYS = [f"key{index}" for index in range(12)]
VALUE = bytes(8 * MIB)


def receives_value(client: Connection) -> bool:
    try:
        return client.read_reply() == VALUE
    except ConnectionError:
        return False


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    start_router(cluster, "--request-timeout", "30s", *(() if IS_CONTROL else ("--client-memory", "16MiB")))
    for key in KEYS:
        cluster.write_key(key, VALUE)
    clients = {key: Connection(ROUTER_PORT) for key in KEYS}
    for key, client in clients.items():
        client.socket.sendall(encode_command("GETDEL", key))
    time.sleep(3)
    lost_keys = [key for key, client in clients.items() if not receives_value(client) and not read_key(cluster, key)]
    return [f"{len(lost_keys)} values are deleted, and no client has received them"] if lost_keys else []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
