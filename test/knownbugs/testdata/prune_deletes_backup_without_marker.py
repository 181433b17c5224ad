"""`backup prune` deletes a backup that an interrupted restore needs, if that restore ran --without-marker.

Trigger: the restore reads a read-only mount and is killed after its deletions. A prune then runs on the writable path.

Cause: only the marker protects a backup, because `backup prune` reads no cluster.

With --control, the mount is writable and the restore writes its marker.
"""

import os
import subprocess

from harness import BINARY_DIRECTORY, IS_CONTROL, WORK_DIRECTORY, require_setup, run_reproduction


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=2g")
    cluster.start_cluster()
    binary, parent, mount_point = BINARY_DIRECTORY / "slotkv", WORK_DIRECTORY / "backups", WORK_DIRECTORY / "mount"
    for index in range(40):
        cluster.write_key(f"key{index}", os.urandom(500_000))
    for name in ("good", "present"):
        cluster.write_key("key", name)
        cluster.require_tool("backup", "--dir", parent / name)
    mount_point.mkdir()
    subprocess.run(["mount", "-o", "bind,rw" if IS_CONTROL else "bind,ro", parent, mount_point], check=True)

    arguments = ("restore", "--dir", mount_point / "good", "--replace", *([] if IS_CONTROL else ["--without-marker"]))
    command = [binary, *arguments, "--seed", cluster.nodes[0].address]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as restore:
        has_deleted = any(line.startswith("clear: 100%") for line in restore.stdout)
        restore.kill()
    require_setup(has_deleted, "the restore did not report its deletions")
    subprocess.run([binary, "backup", "prune", "--dir", parent, "--keep", "1"], check=True)
    _, output = cluster.run_tool(*arguments)
    leader = cluster.find_leader("key", timeout_seconds=10)
    return [] if leader and leader.run_command("GET", "key") == b"good" else [f"the repetition failed: {output}"]


if __name__ == "__main__":
    run_reproduction(reproduce)
