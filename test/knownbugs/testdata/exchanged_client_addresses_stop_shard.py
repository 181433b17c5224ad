"""Two nodes that restart with each other's client address exit at every start, and their shard stays down.

Promise: docs/recovery.md, "A process crashed or lost its directory: Start it again"; docs/operations.md names only
peer-advertise as an address that must not change, "because it identifies the node".

Trigger: two replicas of a shard stop, and start with the same directories and peer addresses, but with their client
addresses exchanged, as when containers get each other's IP address. --control gives them two unused addresses.

Cause: Register.validate in internal/controller/clusterstate/nodes.go refuses a client address that the record of
another node has, even if that node is down, and the refused node exits. Neither can register before the other has.
"""

import signal

from harness import IS_CONTROL, ErrorReply, require_setup, run_reproduction, wait_until
from reports_support import open_connection, start_router

UNUSED_PORTS = (21500, 21501)
RECOVERY_SECONDS = 30


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    connection = open_connection()
    require_setup(connection.run_command("SET", "key", "value") == "OK", "SET failed")

    moved_nodes = cluster.nodes[:2]
    ports = UNUSED_PORTS if IS_CONTROL else [node.port for node in reversed(moved_nodes)]
    for node, port in zip(moved_nodes, ports, strict=True):
        node.stop_process(signal.SIGTERM)
        node.port, node.address = port, f"127.0.0.1:{port}"
        node.command[node.command.index("--listen") + 1] = node.address

    def restart_and_check():
        has_kept_running = all(node.is_running() for node in moved_nodes)
        for node in moved_nodes:
            node.start_process()
        return (
            has_kept_running
            and not isinstance(connection.run_command("GET", "key"), ErrorReply)
            and cluster.is_healthy()
        )

    if wait_until(restart_and_check, RECOVERY_SECONDS, 1):
        return []
    refusals = [line for line in moved_nodes[0].read_log().splitlines() if line.startswith("slotkv:")] or ["none"]
    return [f"the shard is down after {RECOVERY_SECONDS} s and {len(refusals)} starts; the last error: {refusals[-1]}"]


run_reproduction(reproduce)
