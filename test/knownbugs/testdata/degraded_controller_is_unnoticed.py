"""status does not report a leader of the controllers whose syncs take 200 ms each, and it keeps leading.

Cause: the controllers do not compare their levels. See journal/degraded-machines.md.

--control delays the syncs of a shard's leader instead.
"""

import itertools

from core_support import find_controller_leader
from harness import IS_CONTROL, Cluster, run_reproduction, wait_until
from outages_support import CallDelay, is_degraded, start_requests

DELAY_SECONDS, OBSERVED_SECONDS = 0.2, 20


def reproduce(cluster: Cluster) -> list[str]:
    delays = {process: CallDelay("syncs", [process]) for process in cluster.controllers + cluster.nodes}
    cluster.start_cluster()
    leader = cluster.require_leader()
    faulty = leader if IS_CONTROL else find_controller_leader(cluster)
    delays[faulty].set_delay(DELAY_SECONDS)
    start_requests(leader, itertools.repeat(("SET", "key", 1)), 0.02)
    repair_delays = itertools.count(600)

    def is_noticed() -> bool:
        # Each change makes the controllers sync their logs.
        cluster.run_tool("settings", "--repair-delay", f"{next(repair_delays)}s")
        if IS_CONTROL:
            return is_degraded(cluster, faulty)
        return find_controller_leader(cluster) is not faulty or faulty.address in str(cluster.get_status()["warnings"])

    if wait_until(is_noticed, OBSERVED_SECONDS):
        return []
    return [f"{faulty.address} leads without a warning after {OBSERVED_SECONDS} s with syncs of {DELAY_SECONDS} s"]


run_reproduction(reproduce)
