"""If both replicas that have a write return to old disks, the shard serves without it and without an override.

Cause: no process has a trace of the write. See journal/bugs/replication/old-disks-that-leave-no-trace.md.

--control restores one disk.
"""

from disk_support import check_new_value, restore_disk, save_disk, start_with_old_value
from harness import IS_CONTROL, Cluster, run_reproduction


def reproduce(cluster: Cluster) -> list[str]:
    start_with_old_value(cluster)
    lagging, *writers = cluster.nodes
    lagging.stop_process()
    for node in writers:
        save_disk(node)
        node.start_process()
    cluster.write_key("key", "new")
    for node in writers:
        node.stop_process()
    for node in writers[:1] if IS_CONTROL else writers:
        restore_disk(node)
    for node in cluster.nodes:
        node.start_process()
    return check_new_value(cluster)


run_reproduction(reproduce, controller_count=1)
