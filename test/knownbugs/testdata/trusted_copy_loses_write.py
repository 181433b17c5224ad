"""After `trust-disks`, a restored copy of a disk elects a lagging replica, and an acknowledged write is lost.

Trigger: a replica misses a write, another returns to a copy from before it, and the third is dead.
Cause: the two have the state that they would have after a reboot without that write.

--control does not run `trust-disks`.
"""

from disk_support import check_new_value, restore_disk, save_disk, start_with_old_value
from harness import IS_CONTROL, Cluster, run_reproduction


def reproduce(cluster: Cluster) -> list[str]:
    start_with_old_value(cluster)
    restored, lagging, dead = cluster.nodes
    lagging.stop_process()
    save_disk(restored)
    restored.start_process()
    cluster.write_key("key", "new")
    dead.stop_process()
    restore_disk(restored)
    restored.start_process()
    lagging.start_process()
    return check_new_value(cluster, *(() if IS_CONTROL else ("trust-disks", "--no-disk-was-restored")))


run_reproduction(reproduce, controller_count=1)
