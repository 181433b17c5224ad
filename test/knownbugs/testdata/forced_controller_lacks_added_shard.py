"""A forced controller lacks a shard that was added while it was down, if all nodes of that shard are down.

Cause: no answering process knows of the shard. See journal/bugs/recovery/survivor-misses-added-shard.md.

--control keeps the nodes of the added shard running.
"""

from core_support import find_controller_leader
from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, wait_until
from reports_support import start_spares


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    survivor = next(process for process in cluster.controllers if process is not find_controller_leader(cluster))
    survivor.stop_process()
    added_nodes = start_spares(cluster, ["machine-0", "machine-1", "machine-2"])
    for node in cluster.shards[0]:
        node.stop_process()
    cluster.require_tool("shard", "add")
    for process in cluster.controllers + ([] if IS_CONTROL else added_nodes):
        process.stop_process()
    for process in [survivor, *cluster.shards[0]]:
        process.start_process()
    cluster.force_recovery(cluster.nodes[0], "--controller", survivor.address, "--accept-stale-map")
    require_setup(wait_until(lambda: cluster.get_status()["is_ready"], 60), "the cluster did not become ready")
    has_shard = wait_until(lambda: len(cluster.get_status()["shards"]) == 2, 15)
    return [] if has_shard else ["status is ready, and lacks the shard that `shard add` has confirmed"]


run_reproduction(reproduce)
