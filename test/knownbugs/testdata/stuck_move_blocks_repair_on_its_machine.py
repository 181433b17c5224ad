"""A move to a spare with a full disk blocks a repair whose spare is on the machine of the moving replica.

Both would have a quorum on one machine, so the repair's spare gets no vote before the move ends. The shard stops when
the moving replica fails too. --control puts the repair's spare on another machine.
"""

import os
import signal
import time

from harness import IS_CONTROL, MIB, Connection, require_setup, run_reproduction, wait_until
from outages_support import fill_disk

DATA_MIB = 100


def reproduce(cluster):
    full_spare = cluster.add_node("machine-3")
    full_spare.mount_disk("size=600m")
    cluster.start_cluster()
    cluster.require_tool("settings", "--repair-delay", "5s", "--balance-replicas=false")
    leader = cluster.require_leader()
    moved, dead = (node for node in cluster.shards[0] if node is not leader)
    connection = Connection(leader.port)
    for index in range(DATA_MIB * 4):
        require_setup(connection.run_command("SET", f"key-{index}", os.urandom(MIB // 4)) == "OK", "SET failed")
    # The pause lets the disk fill after the controllers have seen its free space.
    full_spare.send_signal(signal.SIGSTOP)
    fill_disk(full_spare.directory, 20 * MIB)
    cluster.run_tool(
        "replica", "replace", moved.address, "--with", full_spare.address, seed=leader.address, timeout_seconds=2
    )
    full_spare.send_signal(signal.SIGCONT)
    time.sleep(8)
    require_setup("(retiring)" in cluster.run_tool("status")[1], "the move did not start")
    intact_spare = cluster.add_node("machine-4" if IS_CONTROL else f"machine-{cluster.shards[0].index(moved)}")
    intact_spare.start_process()
    dead.stop_process()
    require_setup(wait_until(lambda: "as a learner" in intact_spare.read_log(), 60), "the repair did not start")

    def has_vote():
        replicas = cluster.get_status()["shards"][0]["replicas"]
        return any(r["client_address"] == intact_spare.address and r["role"] == "follower" for r in replicas)

    is_promoted = wait_until(has_vote, 30, 1)
    time.sleep(3)
    print(cluster.run_tool("status")[1])
    moved.stop_process()
    is_serving = cluster.find_leader("key", timeout_seconds=15)
    print(f"promoted: {bool(is_promoted)}, serving: {bool(is_serving)}")
    return [] if is_serving else [f"the shard stopped with two intact replicas; spare promoted: {bool(is_promoted)}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
