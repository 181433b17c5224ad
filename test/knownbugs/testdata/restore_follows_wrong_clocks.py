"""A restore to a time omits an earlier write if the clocks of all nodes are ahead.

Trigger: all nodes start with clocks that are 3 s ahead. --control leaves them exact.
Cause: commit timestamps follow most clocks, and no node has another source of the time.
"""

import time

from harness import IS_CONTROL, require_setup, run_reproduction
from leads_support import WallClock, read_key, restore_to_time, start_archive, wait_until_archived

OFFSET_SECONDS = 3


def reproduce(cluster):
    WallClock("all", cluster.nodes).set_offset(0 if IS_CONTROL else OFFSET_SECONDS)
    cluster.start_cluster()
    cluster.write_key("wallet", "old")
    start_archive(cluster)
    time.sleep(OFFSET_SECONDS + 1)
    cluster.write_key("wallet", "purchase")
    time.sleep(0.1)
    restored_time = time.time()
    require_setup(wait_until_archived(cluster, restored_time), "the time was not archived")
    exit_code, _ = restore_to_time(cluster, restored_time, "--replace")
    if exit_code == 0 and read_key(cluster, "wallet") != b"purchase":
        return ["a successful restore lacks a write that was acknowledged before its time"]
    return []


run_reproduction(reproduce)
