"""Unauthenticated connections from a client's own address keep it from a node that is at its connection limit.

Cause: they yield only after 2 s. See journal/bugs/requests/unauthenticated-connections-exclude-clients.md.

--control opens them from another loopback address.
"""

import socket

from harness import IS_CONTROL, Cluster, Connection, run_reproduction
from limits_support import get_password, start_secured_cluster

OPEN_FILE_LIMIT, ATTEMPT_COUNT = 512, 5


def is_client_refused(port: int) -> bool:
    source_address = ("127.0.0.2" if IS_CONTROL else "127.0.0.1", 0)
    flood = [socket.create_connection(("127.0.0.1", port), 60, source_address) for _ in range(OPEN_FILE_LIMIT)]
    try:
        return Connection(port).run_command("AUTH", "game", get_password("game")) != "OK"
    except ConnectionError:
        return True
    finally:
        for connection in flood:
            connection.close()


def reproduce(cluster: Cluster) -> list[str]:
    node = cluster.nodes[0]
    node.command = ["prlimit", f"--nofile={OPEN_FILE_LIMIT}", *node.command]
    start_secured_cluster(cluster)
    is_refused = any(is_client_refused(node.port) for _ in range(ATTEMPT_COUNT))
    return ["a client with a valid password was refused"] if is_refused else []


run_reproduction(reproduce, controller_count=1)
