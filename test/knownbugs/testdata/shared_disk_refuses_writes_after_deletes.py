"""Deletes free no space, and writes get OOM, while another program takes all free space of the disks.

Cause: a checkpoint needs free space. See journal/bugs/storage/foreign-writer-takes-ballast.md.

--control lets that program fill the disks only once.
"""

import contextlib
import statistics
import threading
import time

from core_support import load_random_values
from harness import IS_CONTROL, MIB, Cluster, Process, require_setup, run_reproduction, wait_until
from outages_support import fill_disk

DATA_MIB, OBSERVED_SECONDS = 100, 15


def take_free_space(cluster: Cluster) -> None:
    while True:
        for node in cluster.nodes:
            with contextlib.suppress(OSError):
                fill_disk(node.directory, 0)
        if IS_CONTROL:
            return
        time.sleep(0.002)


def measure_tables_mib(node: Process) -> int:
    return sum(path.stat().st_size for path in (node.directory / "store").glob("*.sst")) // MIB


def reproduce(cluster: Cluster) -> list[str]:
    for node in cluster.nodes:
        node.mount_disk("size=500m")
    cluster.start_cluster()
    load_random_values(cluster, "key", DATA_MIB * MIB, MIB)
    require_setup(
        wait_until(lambda: min(map(measure_tables_mib, cluster.nodes)) > DATA_MIB // 2, 60), "the data is in no tables"
    )

    def run_command(*arguments: object) -> object:
        return cluster.require_leader().run_command(*arguments)

    threading.Thread(target=take_free_space, args=[cluster], daemon=True).start()
    require_setup(wait_until(lambda: "OOM" in run_command("SET", "key", 1), 60), "the full disks refused no write")
    keys = [f"{{key}}{index}" for index in range(DATA_MIB)]
    require_setup(wait_until(lambda: isinstance(run_command("DEL", *keys), int), 60), "DEL failed")
    if wait_until(lambda: statistics.median(map(measure_tables_mib, cluster.nodes)) < DATA_MIB // 2, OBSERVED_SECONDS):
        return []
    sizes_mib = list(map(measure_tables_mib, cluster.nodes))
    require_setup("OOM" in (reply := run_command("SET", "key", 1)), f"SET got {reply}")
    return [f"{OBSERVED_SECONDS} s after all keys were deleted, the tables have {sizes_mib} MiB, and SET gets {reply}"]


run_reproduction(reproduce, memory="64MiB", controller_count=1)
