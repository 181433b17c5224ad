"""After a run from a copy under another user ID, a node's former directory counts as current, and a write is lost.

Trigger: the node starts from its former directory while the leader is down and the third replica lags.

Cause: each user ID has its own durability markers (internal/raft/raftlog/durability_marker.go).

--control runs the copy under the same user ID.
"""

import os
import shutil
import subprocess

from harness import IS_CONTROL, WORK_DIRECTORY, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "old")
    leader = cluster.require_leader()
    moved_node, lagging_node = [node for node in cluster.nodes if node is not leader]
    moved_node.stop_process()
    user_id, copy_directory = os.getuid() if IS_CONTROL else 65534, WORK_DIRECTORY / "copy"
    shutil.copytree(moved_node.directory, copy_directory)
    subprocess.run(["chown", "-R", str(user_id), copy_directory], check=True)
    WORK_DIRECTORY.chmod(0o755)
    binary = shutil.copy(moved_node.command[0], WORK_DIRECTORY)
    arguments = [
        copy_directory if argument == str(moved_node.directory) else argument for argument in moved_node.command[1:]
    ]
    moved_node.child = subprocess.Popen(
        [binary, *arguments], user=user_id, cwd=copy_directory, stderr=subprocess.DEVNULL
    )
    require_setup(
        wait_until(lambda: moved_node.run_command("PING") == "PONG" and cluster.is_healthy(), 60),
        "the copy did not join",
    )
    cluster.require_tool("ok-to-stop", lagging_node.address, "--timeout", "60s")
    lagging_node.stop_process()
    cluster.write_key("key", "new")
    leader.stop_process()
    moved_node.stop_process()
    moved_node.start_process()
    lagging_node.start_process()
    cluster.find_leader("key", timeout_seconds=20)
    leader.start_process()
    wait_until(cluster.is_healthy, 10)
    is_write_lost = cluster.require_leader().run_command("GET", "key") == b"old"
    return ["GET returned 'old' after SET 'new' was acknowledged"] if is_write_lost else []


if __name__ == "__main__":
    run_reproduction(reproduce)
