"""A source with less spare space than its moving slot takes answers OOM during a slow migration of that slot.

Cause: the migration retains the log, and goes on because it will free more. See
journal/bugs/migration/retained-log-fills-source.md.

--control sends the same overwrites without a migration.
"""

import os
import subprocess
import time

from core_support import load_random_values
from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    MIB,
    Cluster,
    compute_slot,
    require_setup,
    run_reproduction,
    wait_until,
)
from outages_support import fill_disk

DISK_MIB, SLOT_MIB, FREE_MIB, OVERWRITTEN_MIB = 600, 150, 160, 120


def reproduce(cluster: Cluster) -> list[str]:
    for node in cluster.shards[0]:
        node.mount_disk(f"size={DISK_MIB}m")
    cluster.start_cluster()
    # Shard 0 has the tags "b" and "c".
    load_random_values(cluster, "b", SLOT_MIB * MIB, MIB)
    time.sleep(3)
    for node in cluster.shards[0]:
        fill_disk(node.directory, FREE_MIB * MIB)
    if not IS_CONTROL:
        cluster.require_tool("import-limit", "--shard", 1, "--bytes-per-second", "1MB")
        arguments = ("migrate", "--slots", str(compute_slot("b")), "--to", "1", "--observe", "0s")
        command = [BINARY_DIRECTORY / "slotkv", *arguments, "--seed", cluster.nodes[0].address]
        subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        require_setup(
            wait_until(lambda: "1 active" in cluster.run_tool("status")[1], 60), "the migration did not start"
        )
    value = os.urandom(MIB)
    for index in range(OVERWRITTEN_MIB):
        if "OOM" in (reply := cluster.require_leader("c").run_command("SET", "c", value)):
            return [f"after {index} MiB of overwrites of one key, SET got {reply}"]
        time.sleep(0.1)
    return []


run_reproduction(reproduce, shard_count=2, memory="64MiB", controller_count=1)
