"""Below cluster version 6, a move beside a rebuild gives one zone a quorum, which acknowledges a write alone.

Trigger: the rebuilt replica runs 0.5.0, and receives no large packets.
Cause: the spare gets its vote before the old replica loses its own.
See journal/bugs/replication/move-gives-one-zone-a-quorum.md.

--control runs only this release.
"""

import os
import shutil

from core_support import drop_packets
from harness import IS_CONTROL, MIB, Cluster, require_setup, run_reproduction, wait_until
from upgrade_support import get_release_binary


def reproduce(cluster: Cluster) -> list[str]:
    moved, other, rebuilt = cluster.nodes
    spare = cluster.add_node("machine-3")
    for node, zone in zip(cluster.nodes, "abca", strict=True):
        node.command += ["--zone", zone]
    if not IS_CONTROL:
        rebuilt.command[0] = get_release_binary("0_5")
    for process in cluster.controllers + cluster.nodes:
        process.start_process()
    require_setup(wait_until(lambda: cluster.run_tool("verify")[0] == 0, 60), "the shard did not form")
    cluster.write_key("key", os.urandom(MIB))
    rebuilt.stop_process()
    shutil.rmtree(rebuilt.directory)
    drop_packets(f"tcp dport {rebuilt.port + 1000} meta length > 8000")
    rebuilt.start_process()
    require_setup(wait_until(lambda: "joined the group as a learner" in rebuilt.read_log(), 60), "no rejoin")

    def start_move() -> bool:
        cluster.run_tool("replica", "replace", moved.address, "--with", spare.address, timeout_seconds=5)
        return "as a learner" in spare.read_log()

    def has_spare_vote() -> bool:
        replicas = cluster.get_status()["shards"][0]["replicas"]
        return any(r["client_address"] == spare.address and r["role"] in ("follower", "leader") for r in replicas)

    require_setup(wait_until(start_move, 60), "the move did not start")
    wait_until(has_spare_vote, 20)
    print(cluster.run_tool("status")[1])
    other.stop_process()
    rebuilt.stop_process()
    is_acknowledged = wait_until(lambda: any(node.run_command("SET", "key", 1) == "OK" for node in (moved, spare)), 15)
    return ["zone a acknowledged a write while zones b and c were down"] if is_acknowledged else []


run_reproduction(reproduce, controller_count=1)
