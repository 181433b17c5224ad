"""Automatic repair chooses a spare whose disk cannot hold the shard, and never tries another.

Trigger: one of two spares has 8 MiB of free disk space, and the shard stores 40 MB. Then a replica dies.

Cause: internal/controller/membership.go, chooseRepairSpare, accepts every spare that answers, although its heartbeat
has DiskFreeBytes. findRepair replaces only replicas that are down, so a repair has no timeout.

With --control, both spares have free space.
"""

import os
import time

from harness import IS_CONTROL, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    small_spare = cluster.add_node("machine-3")
    small_spare.mount_disk("size=4g" if IS_CONTROL else "size=8m")
    cluster.add_node("machine-4")
    cluster.start_cluster()
    for index in range(80):
        cluster.write_key(f"key{index}", os.urandom(500_000))
    cluster.require_tool("settings", "--repair-delay", "5s")
    time.sleep(5)
    dead_node = cluster.nodes[2]
    dead_node.stop_process()

    def has_three_voters():
        replicas = [replica for shard in cluster.get_status()["shards"] for replica in shard["replicas"]]
        return (
            sum(
                replica["role"] in ("leader", "follower") and replica["client_address"] != dead_node.address
                for replica in replicas
            )
            == 3
        )

    return (
        []
        if wait_until(has_three_voters, 60, 1)
        else [f"the shard has two running voters after 60 s: {cluster.get_status()['warnings']}"]
    )


if __name__ == "__main__":
    run_reproduction(reproduce)
