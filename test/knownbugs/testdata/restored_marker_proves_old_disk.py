"""A disk that is restored with its durability marker, as from a virtual machine's memory, elects a lagging replica.

Trigger: a replica misses a write, another returns to a snapshot from before it, and the third is dead.

Cause: the two have exactly the state that they would have without that write.

--control restores only the disk.
"""

import os
import shutil
from pathlib import Path

from harness import IS_CONTROL, remove_durability_markers, run_reproduction

MARKER_DIRECTORY = Path(f"/dev/shm/slotkv-witness-{os.getuid()}")


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "old")
    cluster.require_tool("verify")
    restored, lagging, dead = cluster.nodes
    lagging.stop_process()
    restored.stop_process()
    disk_copy = shutil.copytree(restored.directory, f"{restored.directory}-copy")
    markers = {path: path.read_bytes() for path in MARKER_DIRECTORY.iterdir()}
    restored.start_process()
    cluster.write_key("key", "new")
    restored.stop_process()
    dead.stop_process()
    shutil.rmtree(restored.directory)
    shutil.move(disk_copy, restored.directory)
    for path, content in markers.items():
        path.write_bytes(content)
    if IS_CONTROL:
        remove_durability_markers(restored.directory)
    restored.start_process()
    lagging.start_process()
    leader = cluster.find_leader("key", timeout_seconds=10)
    return ["an acknowledged write is lost"] if leader and leader.run_command("GET", "key") == b"old" else []


if __name__ == "__main__":
    run_reproduction(reproduce)
