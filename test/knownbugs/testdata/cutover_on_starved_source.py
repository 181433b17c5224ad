"""A cutover pauses writes for over 500 ms if its source's followers are so starved that one commit takes that long.

Trigger: both followers share one core with 60 busy processes, and 1,000 connections overload the source with
values of 30 KB.

Cause: the commit of Handoff has no timeout, because its outcome is unknown until then. Requests are redirected
after 450 ms.

--control has 12 busy processes. The source is still overloaded, and shortens its backlog for the cutover.
"""

import json
import time

from harness import IS_CONTROL, Cluster, compute_slot, require_setup, run_reproduction
from stress_support import find_tags, mount_memory_disk, start_load, start_routers, starve_nodes

BUSY_PROCESS_COUNT = 12 if IS_CONTROL else 60
MOVE_COUNT, MOVE_SECONDS, MAX_PAUSE_MILLIS = 12, 25, 500


def reproduce(cluster: Cluster) -> list[str]:
    mount_memory_disk("3g")
    cluster.start_cluster()
    routers = start_routers(cluster, [[]])
    tags = find_tags(0, 8191, MOVE_COUNT + 1)
    leader = cluster.require_leader(tags[0])
    starve_nodes([node for node in cluster.shards[0] if node is not leader], BUSY_PROCESS_COUNT)
    start_load(routers, connections=1000, keys=1, value_bytes=30_000, read_share=0, duration="60s", tags=tags.pop())
    time.sleep(3)
    pause_millis, deadline = [], time.monotonic() + MOVE_SECONDS
    while tags and time.monotonic() < deadline:
        arguments = ("migrate", "--slots", compute_slot(tags.pop()), "--to", 1, "--observe", "0s", "--json")
        exit_code, report = cluster.run_tool(*arguments, timeout_seconds=15)
        if exit_code == 0:
            pause_millis += [migration["progress"]["pause_micros"] // 1000 for migration in json.loads(report)]
    print(summary := f"the cutovers paused for {pause_millis} ms")
    return [summary] if max(require_setup(pause_millis, "no migration succeeded")) > MAX_PAUSE_MILLIS else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2, memory="512MiB")
