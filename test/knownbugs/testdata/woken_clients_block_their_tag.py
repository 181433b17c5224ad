"""A read of a list waits until one push has served thousands of blocked clients.

Cause: they run one at a time, and before later commands. See
journal/bugs/transactions/timeouts-during-a-batch-stall-key.md.

--control pushes to another list.
"""

import resource
import selectors
import time

from harness import IS_CONTROL, Cluster, Connection, encode_command, require_setup, run_reproduction, wait_until
from leads_support import get_info_field

CLIENT_COUNT, BATCH_SIZE, FILE_LIMIT, MAX_READ_SECONDS = 9000, 100, 16384, 1


def reproduce(cluster: Cluster) -> list[str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    cluster.start_cluster()
    leader = cluster.require_leader()
    connections = [Connection(leader.port) for _ in range(CLIENT_COUNT)]
    request = encode_command("BLMPOP", 0, 1, "jobs", "LEFT", "COUNT", BATCH_SIZE)
    selector = selectors.DefaultSelector()
    for connection in connections:
        connection.socket.sendall(request)
        selector.register(connection.socket, selectors.EVENT_READ, connection)

    def block_clients() -> bool:
        """Resends the requests that the burst has got refused."""
        for key, _ in selector.select(0):
            key.data.read_reply()
            key.data.socket.sendall(request)
        return get_info_field(leader, "blocked_clients") == CLIENT_COUNT

    require_setup(wait_until(block_clients, 60), "some clients did not block")
    producer = Connection(leader.port)
    reply = producer.run_command("RPUSH", "other" if IS_CONTROL else "jobs", *range(CLIENT_COUNT * BATCH_SIZE))
    require_setup(isinstance(reply, int), f"RPUSH got {reply}")
    started_at = time.monotonic()
    reply = producer.run_command("LLEN", "jobs")
    print(summary := f"LLEN returned {reply} after {(seconds := time.monotonic() - started_at):.1f} s")
    return [summary] if seconds > MAX_READ_SECONDS else []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
