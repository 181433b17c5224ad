"""Concurrent streamed replies that end with a large element take a node beyond --memory.

Cause: a stream is charged a fixed estimate for its parts, and a part holds at least one whole element.

--control makes the last element small.
"""

import concurrent.futures
import contextlib

from harness import IS_CONTROL, MIB, require_setup, run_reproduction

CLIENT_COUNT = 60


def read_list(leader):
    # A node that is short of client memory disconnects slow readers.
    with contextlib.suppress(ConnectionError):
        leader.run_command("LRANGE", "list", 0, -1)


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    for element in [b"x" * 100_000] * 15 + [b"y" * (1 if IS_CONTROL else 8 * MIB)]:
        require_setup(isinstance(leader.run_command("RPUSH", "list", element), int), "RPUSH failed")
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(read_list, [leader] * 3 * CLIENT_COUNT))
    return leader.check_memory("VmHWM", 1.25)


if __name__ == "__main__":
    run_reproduction(reproduce)
