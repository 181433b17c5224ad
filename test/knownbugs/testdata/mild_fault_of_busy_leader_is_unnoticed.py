"""status does not report a leader with a round trip of 70 ms to its peers while it sends 30 MB a second to clients.

Cause: its own load could explain that delay. See docs/design/degraded-machines.md, "Overload is no fault".

--control reads a value of 1 KB instead of 1 MB.
"""

import itertools
import os
import statistics
import time

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until
from leads_support import move_leader
from link_delay_support import LinkDelay
from outages_support import is_degraded, start_requests

VALUE_BYTES = 1000 if IS_CONTROL else 1_000_000
CLIENT_COUNT, INTERVAL_SECONDS, ROUND_TRIP_SECONDS, OBSERVED_SECONDS = 32, 1, 0.07, 20


def reproduce(cluster: Cluster) -> list[str]:
    leader, *followers = cluster.nodes
    delay = LinkDelay([leader], followers)
    cluster.start_cluster()
    cluster.write_key("key", os.urandom(VALUE_BYTES))
    move_leader(cluster, 0, "key", leader)
    for _ in range(CLIENT_COUNT):
        start_requests(leader, itertools.repeat(("GET", "key")), INTERVAL_SECONDS)
        time.sleep(INTERVAL_SECONDS / CLIENT_COUNT)
    delay.round_trip_seconds = ROUND_TRIP_SECONDS
    write_seconds = start_requests(leader, itertools.repeat(("SET", "other", 1)), 0.05)
    if wait_until(lambda: is_degraded(cluster, leader), OBSERVED_SECONDS, 1):
        return []
    require_setup((median := statistics.median(write_seconds)) >= ROUND_TRIP_SECONDS, "the links were not delayed")
    return [f"a leader whose SET takes {median:.3f} s is not degraded after {OBSERVED_SECONDS} s"]


run_reproduction(reproduce, controller_count=1)
