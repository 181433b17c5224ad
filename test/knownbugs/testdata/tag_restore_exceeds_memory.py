"""`restore --tag` of 30 MiB takes a node beyond --memory 256MiB.

--control makes the backup and restores nothing.
"""

import random

from harness import IS_CONTROL, MIB, WORK_DIRECTORY, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    for index in range(300):
        cluster.write_key(f"{{player}}:{index}", random.randbytes(MIB // 10))
    cluster.require_tool("backup", "--dir", WORK_DIRECTORY / "backup")
    for _ in range(0 if IS_CONTROL else 3):
        cluster.require_tool("restore", "--dir", WORK_DIRECTORY / "backup", "--tag", "player", "--replace")
    return [violation for node in cluster.nodes for violation in node.check_memory("VmHWM", 1.1)]


if __name__ == "__main__":
    run_reproduction(reproduce)
