"""An upgrade deletes the later writes of a shard that release 0.3.0 has forced four times.

Trigger: the survivor has missed a migration, so under 0.3.0 it serves the slot beside its new owner.

Cause: the repair of ownership takes a generation of 4 or more for one of release 0.4.0, and deletes the older copy.

--control forces the shard once.
"""

import shutil
import signal
import time

from harness import IS_CONTROL, compute_slot, require_setup, run_reproduction, wait_until

KEY = "b"


def reproduce(cluster):
    def read_value():
        return (leader := cluster.find_leader(KEY, cluster.shards[0], 1)) and leader.run_command("GET", KEY)

    processes = cluster.controllers + cluster.nodes
    for process in processes:
        process.select_release("0.3.0")
    cluster.start_cluster()
    cluster.write_key(KEY, "original")
    survivor = cluster.require_leader(KEY)
    others = [node for node in cluster.shards[0] if node is not survivor]
    for _ in range(0 if IS_CONTROL else 3):
        for node in others:
            node.stop_process()
        cluster.force_recovery(survivor)
        for node in others:
            shutil.rmtree(node.directory)
            node.start_process()
        cluster.require_tool("ok-to-stop", survivor.address, "--reserve", 0)
    survivor.stop_process(signal.SIGTERM)
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    for node in others:
        node.stop_process()
    survivor.start_process()
    cluster.force_recovery(survivor)
    require_setup(wait_until(lambda: survivor.run_command("SET", KEY, "new") == "OK", 60), "SET failed on the survivor")
    for process in processes:
        process.upgrade_process()
    time.sleep(20)
    if wait_until(lambda: read_value() == b"new", 20):
        return []
    return [f"only shard 1 serves the key, with the value {cluster.require_leader(KEY).run_command('GET', KEY)}"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
