"""trust-disks resumes a log whose last 4 KiB block is overwritten, and the acknowledged batches in it are lost.

Trigger: C is down while A and B acknowledge writes. The power fails, and B's last used block of the log holds random
bytes. B and C return before A, and the operator runs trust-disks.

Cause: hasDamagedBatch (internal/raft/raftlog/tail_damage.go) needs a valid later batch or a single flipped bit. One
block holds dozens of batches.

--control damages no block.
"""

import os
import time

from harness import IS_CONTROL, remove_durability_markers, require_setup, run_reproduction, wait_until

KEY_COUNT = 200


def reproduce(cluster):
    cluster.start_cluster()
    node_a = cluster.require_leader()
    node_b, node_c = [node for node in cluster.nodes if node is not node_a]
    node_c.stop_process()
    for index in range(KEY_COUNT):
        require_setup(node_a.run_command("SET", f"key:{index}", f"value:{index}") == "OK", "a SET failed")
    for node in cluster.nodes:
        node.stop_process()
        remove_durability_markers(node.directory)
    if not IS_CONTROL:
        segment_path = next(
            path for path in (node_b.directory / "log").glob("*.segment") if b"value:199" in path.read_bytes()
        )
        with open(segment_path, "r+b") as file:
            file.seek((len(file.read().rstrip(b"\0")) - 1) // 4096 * 4096)
            file.write(os.urandom(4096))
    node_b.start_process()
    node_c.start_process()
    time.sleep(5)
    wait_until(lambda: cluster.run_tool("trust-disks", "--no-disk-was-restored")[0] == 0, 30)
    cluster.find_leader("key", timeout_seconds=8)
    node_a.start_process()
    time.sleep(5)
    leader = cluster.require_leader()
    missing_count = sum(leader.run_command("GET", f"key:{index}") is None for index in range(KEY_COUNT))
    return (
        [f"{missing_count} of {KEY_COUNT} acknowledged keys are missing with all three replicas running"]
        if missing_count
        else []
    )


if __name__ == "__main__":
    run_reproduction(reproduce)
