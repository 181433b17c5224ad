"""On a shared disk that just passes the space check, `restore --replace` deletes all keys and stops at the reserve.

Trigger: three machines each hold four nodes with --memory 2GiB on one file system, which grows in steps of 25 MiB
until the check passes.

Cause: RestoreDisk.GrowthBytes omits the checkpoint ballast, which grows to a third of the reserve on each node of the
file system.

--control starts with 1600 MiB.
"""

import os
import subprocess
import time

from harness import IS_CONTROL, MIB, WORK_DIRECTORY, remove_durability_markers, run_reproduction

TAGS = ["b", "c", "d", "a"]  # One for each shard.
INITIAL_DISK_MIB = 1600 if IS_CONTROL else 600


def recreate_on_shared_disks(cluster):
    """Starts an empty cluster with one tmpfs for each machine, and returns the mount points."""
    for process in cluster.nodes + cluster.controllers:
        process.stop_process()
        process.erase_directory()
    remove_durability_markers(WORK_DIRECTORY)
    disks = [WORK_DIRECTORY / f"disk-{index}" for index in range(3)]
    for disk, *nodes in zip(disks, *cluster.shards, strict=True):
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={INITIAL_DISK_MIB}m", "tmpfs", disk], check=True)
        for node in nodes:
            node.directory = disk / node.directory.name
            node.command[node.command.index("--dir") + 1] = str(node.directory)
    cluster.start_cluster()
    return disks


def reproduce(cluster):
    deadline = time.monotonic() + 270  # Below scriptTimeout.
    backup_directory = WORK_DIRECTORY / "backup"
    cluster.start_cluster()
    for tag in TAGS:
        for index in range(200):
            cluster.write_key(f"{{{tag}}}{index}", os.urandom(MIB // 2))
    cluster.require_tool("backup", "--dir", backup_directory)
    disks = recreate_on_shared_disks(cluster)
    for tag in TAGS:
        cluster.write_key(tag, "value")
    for size_mib in range(INITIAL_DISK_MIB, 3000, 25):
        for disk in disks:
            subprocess.run(["mount", "-o", f"remount,size={size_mib}m", disk], check=True)
        exit_code, output = cluster.run_tool(
            "restore", "--dir", backup_directory, "--replace", timeout_seconds=deadline - time.monotonic()
        )
        if "the backup needs about" not in output:
            break
    print(f"with {size_mib} MiB, restore exited with {exit_code}: {output[-600:]}")
    if exit_code in (0, None):  # A timeout does not show the bug.
        return []
    nodes = [node for node in cluster.nodes if node.is_running()]
    lost_count = sum(all(node.run_command("GET", tag) != b"value" for node in nodes) for tag in TAGS)
    return [f"the restore failed, and {lost_count} of {len(TAGS)} earlier keys cannot be read"] if lost_count else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=len(TAGS), memory="2GiB")
