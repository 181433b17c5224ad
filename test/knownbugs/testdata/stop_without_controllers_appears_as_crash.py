"""`slotkv events` reports a possible crash for a node that got SIGTERM while the controllers had no majority.

Cause: nobody has received its announcement. See journal/bugs/operation/cluster-down-looks-like-crashes.md.

--control keeps the controller running.
"""

import re
import signal

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    processes = [*(() if IS_CONTROL else cluster.controllers), cluster.nodes[0]]
    for process in processes:
        process.stop_process(signal.SIGTERM)
    for process in reversed(processes):
        process.start_process()

    def read_events() -> str | None:
        events = cluster.run_tool("events")[1]
        return events if len(re.findall(f"{cluster.nodes[0].address}.* started with", events)) == 2 else None

    events = require_setup(wait_until(read_events, 60), "the events lack the second start")
    return [line for line in events.splitlines() if "crashed" in line and cluster.nodes[0].address in line]


run_reproduction(reproduce, controller_count=1)
