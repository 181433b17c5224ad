"""`backup prune` cannot free a backup disk that has no free inode.

Cause: a prune must create its marker before it deletes anything, so that a starting restore notices it.

--control leaves free inodes.
"""

import subprocess

from harness import BINARY_DIRECTORY, IS_CONTROL, WORK_DIRECTORY, run_reproduction

INODE_COUNT = 1000


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "value")
    mount_point = WORK_DIRECTORY / "disk"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"nr_inodes={INODE_COUNT}", "tmpfs", mount_point], check=True)
    for name in ("first", "second"):
        cluster.require_tool("backup", "--dir", mount_point / "backups" / name)
    if not IS_CONTROL:
        subprocess.run(["touch", *map(str, range(INODE_COUNT))], cwd=mount_point, capture_output=True)
    command = [BINARY_DIRECTORY / "slotkv", "backup", "prune", "--dir", mount_point / "backups", "--keep", "1"]
    result = subprocess.run(command, capture_output=True, text=True)
    return [f"the prune left the first backup: {result.stderr}"] if (mount_point / "backups" / "first").exists() else []


run_reproduction(reproduce, controller_count=1)
