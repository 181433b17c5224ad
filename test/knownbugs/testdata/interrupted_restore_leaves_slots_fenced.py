"""The slots of a killed restore serve nothing until the restore is repeated.

Cause: their keys are incomplete, and only the command can complete them. See journal/restore-fence.md.

--control lets the restore finish.
"""

import os
import subprocess

from harness import BINARY_DIRECTORY, IS_CONTROL, WORK_DIRECTORY, Cluster, require_setup, run_reproduction

OBSERVED_SECONDS = 15


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    for index in range(40):
        cluster.write_key(f"key{index}", os.urandom(500_000))
    cluster.require_tool("backup", "--dir", WORK_DIRECTORY / "backup")
    arguments = ("restore", "--dir", WORK_DIRECTORY / "backup", "--replace")
    command = [BINARY_DIRECTORY / "slotkv", *arguments, "--seed", cluster.nodes[0].address]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as restore:
        require_setup(any(line.startswith("clear: 100%") for line in restore.stdout), "the restore deleted nothing")
        if not IS_CONTROL:
            restore.kill()
        restore.communicate(timeout=120)
    if cluster.find_leader("key0", timeout_seconds=OBSERVED_SECONDS):
        return []
    replies = [node.run_command("EXISTS", "key0") for node in cluster.nodes]
    cluster.require_tool(*arguments)
    cluster.require_leader("key0")
    return [f"no node served key0 for {OBSERVED_SECONDS} s, until the restore was repeated: {replies}"]


run_reproduction(reproduce, controller_count=1)
