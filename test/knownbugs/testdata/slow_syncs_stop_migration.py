"""A migration of one key makes no progress while every sync of the nodes takes 1.5 s.

Cause: see journal/router-restarts-and-storms.md. --control has syncs of 50 ms.
"""

from harness import IS_CONTROL, Cluster, compute_slot, require_setup, run_reproduction, wait_until
from outages_support import CallDelay

SYNC_SECONDS, OBSERVED_SECONDS = 0.05 if IS_CONTROL else 1.5, 30


def reproduce(cluster: Cluster) -> list[str]:
    delay = CallDelay("syncs", cluster.nodes)
    cluster.start_cluster()
    cluster.write_key("b", 1)
    delay.set_delay(SYNC_SECONDS)
    arguments = ("migrate", "--slots", compute_slot("b"), "--to", 1, "--observe", "0s")
    exit_code, output = cluster.run_tool(*arguments, timeout_seconds=OBSERVED_SECONDS)
    if exit_code == 0:
        return []

    def list_stalls() -> list[str]:
        return [line for line in cluster.run_tool("status")[1].splitlines() if "no progress" in line]

    return require_setup(
        wait_until(list_stalls, 30), f"status reports no stuck migration after migrate printed: {output}"
    )


run_reproduction(reproduce, shard_count=2, controller_count=1)
