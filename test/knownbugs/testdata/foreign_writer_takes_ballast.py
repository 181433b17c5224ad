"""A shard cannot restart while another program keeps its disks full.

Cause: a starting node releases its ballast (internal/storage/ballast.go), and the program takes that space first.

--control fills the disks once, after which the shard restarts and serves reads.
"""

import multiprocessing

from harness import IS_CONTROL, MIB, run_reproduction


def fill_disk(directory, is_continuous):
    with open(directory / "foreign", "ab", buffering=0) as file:
        while True:
            try:
                file.write(bytes(MIB))
            except OSError:
                if not is_continuous:
                    return


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=400m")
    cluster.start_cluster()
    cluster.write_key("key", "value")
    for node in cluster.nodes:
        node.stop_process()
    for node in cluster.nodes:
        fill_disk(node.directory, False)
        multiprocessing.Process(target=fill_disk, args=(node.directory, not IS_CONTROL), daemon=True).start()
        node.start_process()
    if cluster.find_leader("key", timeout_seconds=15) and all(node.is_running() for node in cluster.nodes):
        return []
    return [f"the shard has not fully restarted; {sum(node.is_running() for node in cluster.nodes)} of 3 nodes run"]


if __name__ == "__main__":
    run_reproduction(reproduce)
