"""One of a cluster's first shards never elects a leader if a node dies while it forms, although a spare is running.

Cause: the first election needs all three replicas, and only a shard without initial slots can be formed again.
--control kills the node after the first election.
"""

import time

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until


def reproduce(cluster: Cluster) -> list[str]:
    dead, *others = cluster.nodes
    cluster.controllers[0].start_process()
    dead.start_process()
    require_setup(wait_until(lambda: cluster.get_status()["spares"], 30), "the node did not register")
    if not IS_CONTROL:
        dead.stop_process()
    for node in others:
        node.start_process()
    require_setup(wait_until(lambda: cluster.get_status()["shards"], 10), "the shard did not form")
    if IS_CONTROL:
        require_setup(wait_until(cluster.is_healthy, 30), "the cluster did not become healthy")
        dead.stop_process()
    cluster.add_node("machine-3").start_process()
    cluster.require_tool("settings", "--repair-delay", "5s")
    time.sleep(5)
    return [] if cluster.find_leader("key", timeout_seconds=25) else ["the shard has no leader after 30 s"]


run_reproduction(reproduce, controller_count=1)
