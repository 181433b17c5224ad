"""status does not report a leader whose reads of tables take 200 ms each.

Cause: replicas compare only their syncs, links and scheduling delays. See journal/degraded-machines.md.

--control delays its syncs instead.
"""

import itertools
import statistics

from core_support import load_random_values
from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until
from leads_support import move_leader
from outages_support import CallDelay, is_degraded, start_requests

KEY_COUNT, VALUE_BYTES, DELAY_SECONDS, OBSERVED_SECONDS = 300, 200_000, 0.2, 20


def reproduce(cluster: Cluster) -> list[str]:
    leader = cluster.nodes[0]
    delay = CallDelay("syncs" if IS_CONTROL else "reads", [leader])
    cluster.start_cluster()
    # The values exceed the record cache, so the first ones are only in tables.
    load_random_values(cluster, "key", KEY_COUNT * VALUE_BYTES, VALUE_BYTES)
    move_leader(cluster, 0, "key", leader)
    delay.set_delay(DELAY_SECONDS)
    start_requests(leader, itertools.repeat(("SET", "other", 1)), 0.02)
    read_seconds = start_requests(
        leader, (("GETRANGE", f"{{key}}{index}", 0, 0) for index in range(KEY_COUNT // 2)), 0.1
    )
    if wait_until(lambda: is_degraded(cluster, leader), OBSERVED_SECONDS, 1):
        return []
    require_setup((median := statistics.median(read_seconds)) >= DELAY_SECONDS, "the reads were not delayed")
    return [f"a leader whose GETRANGE takes {median:.2f} s is not degraded after {OBSERVED_SECONDS} s"]


run_reproduction(reproduce, memory="64MiB", controller_count=1)
