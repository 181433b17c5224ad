"""A read of another key waits for a long script that has the same hash tag.

Cause: a script holds the lock of its whole tag. See journal/tag-locks.md. --control reads a key of another tag.
"""

import select
import time

from harness import IS_CONTROL, Cluster, Connection, encode_command, require_setup, run_reproduction
from outages_support import BUSY_SCRIPT, allow_long_scripts, count_script_iterations

SCRIPT_SECONDS, MAX_READ_SECONDS = 3, 1
READ_KEY = "{other}:name" if IS_CONTROL else "{guild}:name"


def reproduce(cluster: Cluster) -> list[str]:
    allow_long_scripts(cluster)
    cluster.start_cluster()
    port = cluster.require_leader().port
    writer, reader = Connection(port), Connection(port)
    iteration_count = count_script_iterations(writer, "{guild}:total", SCRIPT_SECONDS)
    writer.socket.sendall(encode_command("EVAL", BUSY_SCRIPT, 1, "{guild}:total", iteration_count))
    longest_seconds = 0.0
    while not select.select([writer.socket], [], [], 0.05)[0]:
        started_at = time.monotonic()
        reply = reader.run_command("GET", READ_KEY)
        require_setup(reply is None, f"GET got {reply}")
        longest_seconds = max(longest_seconds, time.monotonic() - started_at)
    reply = writer.read_reply()
    require_setup(isinstance(reply, int), f"EVAL got {reply}")
    return [f"GET {READ_KEY} took {longest_seconds:.1f} s"] if longest_seconds > MAX_READ_SECONDS else []


run_reproduction(reproduce, controller_count=1)
