"""A failover just after a push serves the woken clients of one router in any order.

Cause: the router sends their waits to the new leader concurrently, where each finds an element and runs without being
queued.

--control kills no leader.
"""

import resource
import time

from harness import (
    IS_CONTROL,
    ROUTER_PORT,
    Cluster,
    Connection,
    ErrorReply,
    encode_command,
    require_setup,
    run_reproduction,
    wait_until,
)

CLIENT_COUNT = 2_000
FILE_LIMIT = 16_384


def block_clients(clients: list[Connection], observer: Connection) -> None:
    for blocked_count, client in enumerate(clients, 1):
        client.socket.sendall(encode_command("BLPOP", "jobs", 0))
        expected = f"blocked_clients:{blocked_count}\r".encode()
        is_blocked = wait_until(lambda text=expected: text in observer.run_command("INFO", "clients"), 20, 0.001)
        require_setup(is_blocked, f"client {blocked_count} does not block")


def reproduce(cluster: Cluster) -> list[str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    cluster.start_cluster()
    cluster.start_router()
    pusher, clients = Connection(ROUTER_PORT), [Connection(ROUTER_PORT) for _ in range(CLIENT_COUNT)]
    leader = cluster.require_leader("jobs")
    block_clients(clients, pusher)
    time.sleep(1)
    require_setup(pusher.run_command("RPUSH", "jobs", *range(CLIENT_COUNT)) == CLIENT_COUNT, "RPUSH failed")
    if not IS_CONTROL:
        leader.stop_process()
    replies = [client.read_reply() for client in clients]
    elements = [int(reply[1]) for reply in replies if not isinstance(reply, ErrorReply)]
    inversion_count = sum(earlier > later for earlier, later in zip(elements, elements[1:], strict=False))
    return [f"{inversion_count} clients got a later element than their successor"] if inversion_count else []


run_reproduction(reproduce, controller_count=1)
