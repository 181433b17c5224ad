"""A write of 9 MB that catches up fails writes of 2.5 MB, which an equal share completes in about 1.3 s.

Cause: selectUpload checks only whether the shortest upload has time. --control has no write of 9 MB.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, run_reproduction
from upload_support import start_limited_cluster, start_writers

ROUND_COUNT, MEDIUM_COUNT, MEDIUM_BYTES = 6, 5, 2_500_000


def write_value(key: str, byte_count: int) -> tuple[str, float]:
    connection, started_at = Connection(ROUTER_PORT), time.monotonic()
    reply = connection.run_command("SET", key, bytes(byte_count))
    connection.close()
    return reply[:14], round(time.monotonic() - started_at, 2)


def reproduce(cluster: Cluster) -> list[str]:
    start_limited_cluster(cluster)
    start_writers(1, 100_000)
    sizes, failure_count = [MEDIUM_BYTES] * MEDIUM_COUNT + ([] if IS_CONTROL else [9_000_000]), 0
    for _ in range(ROUND_COUNT):
        time.sleep(0.5)
        with ThreadPoolExecutor(len(sizes)) as executor:
            results = list(executor.map(write_value, map(str, range(len(sizes))), sizes))
        print(results)
        failure_count += sum(reply != "OK" for reply, _ in results[:MEDIUM_COUNT])
    summary = f"{failure_count} of {ROUND_COUNT * MEDIUM_COUNT} writes of 2.5 MB have failed"
    return [summary] if failure_count >= ROUND_COUNT // 2 else []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
