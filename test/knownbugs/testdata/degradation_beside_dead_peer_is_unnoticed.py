"""status does not report a replica that is starved of CPU time while another replica of its shard is down.

Cause: a replica is degraded only if it is slower than both of its peers. --control keeps the third replica running.
"""

import signal
import threading
import time

from harness import IS_CONTROL, Cluster, Connection, Process, run_reproduction, wait_until

PAUSE_SECONDS, RUN_SECONDS, OBSERVED_SECONDS = 0.09, 0.01, 20


def starve_node(node: Process) -> None:
    while True:
        node.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        node.send_signal(signal.SIGCONT)
        time.sleep(RUN_SECONDS)


def write_keys(connection: Connection) -> None:
    while True:
        connection.run_command("SET", "key", 1)
        time.sleep(0.02)


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    leader = cluster.require_leader()
    starved, other = (node for node in cluster.nodes if node is not leader)
    if not IS_CONTROL:
        other.stop_process()
    threading.Thread(target=write_keys, args=[Connection(leader.port)], daemon=True).start()
    threading.Thread(target=starve_node, args=[starved], daemon=True).start()

    def is_reported() -> bool:
        replicas = [replica for shard in cluster.get_status()["shards"] for replica in shard["replicas"]]
        return any(replica["client_address"] == starved.address and "degradation" in replica for replica in replicas)

    if wait_until(is_reported, OBSERVED_SECONDS, 1):
        return []
    return [f"a replica that is paused for 90% of the time is not degraded after {OBSERVED_SECONDS} s"]


run_reproduction(reproduce, controller_count=1)
