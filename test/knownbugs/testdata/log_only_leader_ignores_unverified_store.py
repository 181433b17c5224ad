"""At the first start of 0.5.0, a leader that has lost its store never hands over to the replica that has one.

Promise: docs/design/replication.md, "the shard serves while it has a quorum of logs and one store. [...] If only a
log-only replica can win an election, it leads until a replica with a store has its log".

Trigger: a cluster of release 0.4.0 is stopped and upgraded. One machine does not return, and the replica with the
longest log has lost its MANIFEST. The remaining replica has an intact store.

Cause: applierState.getReportedIndex in internal/raft/core/applier.go reports 0 for an unverified store, so
Node.transferIfLackingData in internal/raft/core/log_only.go finds no transferee. The comparison has no peer with a
store, and Comparer.controlFallback in internal/node/comparison/comparison.go lets only a leader serve unverified.

--control restarts the cluster with release 0.4.0, which serves.
"""

import os
import signal

from core_support import load_random_values
from harness import IS_CONTROL, MIB, require_setup, run_reproduction, wait_until

TIMEOUT_SECONDS = 60


def reproduce(cluster):
    processes = cluster.controllers + cluster.nodes
    current_binary = processes[0].command[0]
    for process in processes:
        process.command[0] = os.environ["SLOTKV_0_4_BINARY"]
    for node in cluster.nodes:
        node.mount_disk("size=500m")
    cluster.start_cluster()
    # The logs must have been truncated, or an empty store would replay its log.
    load_random_values(cluster, "key", 80 * MIB, MIB // 4)
    damaged_node = cluster.require_leader()
    intact_node, dead_node = (node for node in cluster.nodes if node is not damaged_node)
    intact_node.stop_process(signal.SIGTERM)
    cluster.write_key("key", "value")
    for process in [dead_node, damaged_node, *cluster.controllers]:
        process.stop_process(signal.SIGTERM)
    for manifest in require_setup(list((damaged_node.directory / "store").glob("MANIFEST-*")), "no MANIFEST"):
        manifest.unlink()
    for process in [intact_node, damaged_node, *cluster.controllers]:
        if not IS_CONTROL:
            process.command[0] = current_binary
        process.start_process()
    require_setup(
        wait_until(lambda: "the state machine is lost" in damaged_node.read_log(), 30), "no replica is log-only"
    )
    if leader := cluster.find_leader("key", timeout_seconds=TIMEOUT_SECONDS):
        value = leader.run_command("GET", "key")
        return [] if value == b"value" else [f"GET returned {value}, expected value"]
    print(cluster.run_tool("status")[1])
    return [f"a shard with two logs and one intact store served nothing for {TIMEOUT_SECONDS} s"]


if __name__ == "__main__":
    run_reproduction(reproduce)
