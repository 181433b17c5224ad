"""A shard whose replicas all leave 0.4.0 at once serves nothing until they have read and compared their stores.

Cause: a store of 0.4.0 may have lost overwrites without a trace, so any earlier answer could be wrong.

--control restarts stores that this release has written.
"""

import signal
from pathlib import Path

from core_support import load_random_values
from harness import IS_CONTROL, MIB, run_reproduction
from upgrade_support import CURRENT_BINARY, get_previous_binary, restart_process, start_release


def reproduce(cluster):
    start_release(cluster, CURRENT_BINARY if IS_CONTROL else get_previous_binary())
    load_random_values(cluster, "key", 200 * MIB, MIB // 4)
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
    for node in cluster.nodes:
        restart_process(node, CURRENT_BINARY)
    counters = (Path(f"/proc/{cluster.require_leader().child.pid}/io")).read_text()
    read_mib = int(counters.split("rchar:")[1].split()[0]) // MIB
    print(summary := f"the leader read {read_mib} MiB of a store of 200 MiB before it served")
    return [summary] if read_mib > 150 else []


run_reproduction(reproduce, controller_count=1)
