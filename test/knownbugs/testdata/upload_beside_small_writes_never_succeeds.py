"""Beside 20 writers of 30 KB, a SET of 6 MB must succeed. It takes 0.5 s alone.

The client has no timeout. --control has no smaller writes.
"""

import time

from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, run_reproduction
from upload_support import start_limited_cluster, start_writers

ATTEMPT_COUNT = 8


def reproduce(cluster: Cluster) -> list[str]:
    start_limited_cluster(cluster)
    start_writers(0 if IS_CONTROL else 20, 30_000)
    time.sleep(1)
    connection, failure_count = Connection(ROUTER_PORT), 0
    for byte_count in [15_000_000] + [6_000_000] * ATTEMPT_COUNT:
        started_at = time.monotonic()
        reply = connection.run_command("SET", "large", bytes(byte_count))
        print(f"{byte_count} bytes after {time.monotonic() - started_at:.2f} s: {reply}")
        failure_count += byte_count == 6_000_000 and reply != "OK"
    summary = f"{failure_count} of {ATTEMPT_COUNT} writes of 6 MB have failed"
    return [summary] if failure_count > ATTEMPT_COUNT // 2 else []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
