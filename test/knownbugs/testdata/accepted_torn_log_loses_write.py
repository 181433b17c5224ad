"""After `trust-disks --accept-torn-logs`, a log whose end a disk fault has destroyed passes for current.

Trigger: a replica misses a write, another loses the end of its log in a power failure, and the third is dead.
Cause: such damage equals an interrupted write. See journal/bugs/replication/torn-log-forces-a-loss.md.

--control runs `trust-disks` without the flag.
"""

import os

from disk_support import check_new_value, start_with_old_value
from harness import IS_CONTROL, Cluster, Process, remove_durability_markers, require_setup, run_reproduction

NEW_VALUE = os.urandom(32)


def destroy_log_end(node: Process) -> None:
    """Overwrites the log from the first occurrence of NEW_VALUE on."""
    path = max((node.directory / "log").glob("*.segment"))
    offset = path.read_bytes().find(NEW_VALUE)
    require_setup(offset >= 0, f"{path} lacks the write")
    with path.open("r+b") as segment:
        segment.seek(offset)
        segment.write(os.urandom(path.stat().st_size - offset))


def reproduce(cluster: Cluster) -> list[str]:
    start_with_old_value(cluster)
    torn, lagging, dead = cluster.nodes
    lagging.stop_process()
    cluster.write_key("key", NEW_VALUE)
    torn.stop_process()
    dead.stop_process()
    destroy_log_end(torn)
    remove_durability_markers(torn.directory)
    torn.start_process()
    lagging.start_process()
    flags = () if IS_CONTROL else ("--accept-torn-logs",)
    return check_new_value(cluster, "trust-disks", "--no-disk-was-restored", *flags)


run_reproduction(reproduce, controller_count=1)
