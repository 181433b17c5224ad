"""Without any controller, a replica that has missed a move with trust-disks accepts the former directory.

Trigger: C is down. B runs from a copy of its directory with its own /dev/shm, as on another host, and needs
trust-disks. A and B acknowledge a write and stop, and so do all controllers. B then starts from its former directory,
together with C. The write is lost.

Cause: only A and the controllers have stored the resumption count of the copy (internal/raft/core/resumption_count.go).
C and the former directory, with its durability marker, are in the same state as if the copy had never run.

--control keeps one controller running.
"""

import shutil

from harness import IS_CONTROL, WORK_DIRECTORY, require_setup, run_reproduction, wait_until

OTHER_HOST_PREFIX = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]


def start_copy(node):
    original_command = node.command
    copy_directory = shutil.copytree(node.directory, WORK_DIRECTORY / "copy")
    arguments = [copy_directory if argument == str(node.directory) else argument for argument in original_command]
    node.command = OTHER_HOST_PREFIX + arguments
    node.start_process()
    node.command = original_command


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "old")
    node_a = cluster.require_leader()
    node_b, node_c = [node for node in cluster.nodes if node is not node_a]
    node_c.stop_process()
    node_b.stop_process()
    start_copy(node_b)

    def trust_copy():
        cluster.run_tool("trust-disks", "--no-disk-was-restored")
        return "an operator has declared that the disk is current" in node_b.read_log()

    require_setup(wait_until(trust_copy, 60), "trust-disks did not resume the copy")
    cluster.write_key("key", "new")
    for process in [node_a, node_b, *(cluster.controllers[1:] if IS_CONTROL else cluster.controllers)]:
        process.stop_process()
    node_b.start_process()
    node_c.start_process()
    if wait_until(lambda: any(node.run_command("GET", "key") == b"old" for node in (node_b, node_c)), 45):
        return ["GET returned 'old' after SET 'new' was acknowledged"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
