"""Code that the scripts on old disks share."""

import shutil

from harness import Cluster, Process, remove_durability_markers, wait_until


def save_disk(node: Process) -> None:
    """Kills node, and copies its directory."""
    node.stop_process()
    shutil.copytree(node.directory, f"{node.directory}-copy")


def restore_disk(node: Process) -> None:
    """Kills node, and replaces its directory by that of save_disk, with a reboot."""
    node.stop_process()
    shutil.rmtree(node.directory)
    shutil.move(f"{node.directory}-copy", node.directory)
    remove_durability_markers(node.directory)


def start_with_old_value(cluster: Cluster) -> None:
    """Starts cluster, and returns once all replicas have the value "old" in "key"."""
    cluster.start_cluster()
    cluster.write_key("key", "old")
    cluster.require_tool("verify")


def check_new_value(cluster: Cluster, *tool_arguments: str) -> list[str]:
    """Returns a violation if a node serves the value "old" within 30 s. It repeats tool_arguments meanwhile."""

    def read_value() -> bytes | None:
        if tool_arguments:
            cluster.run_tool(*tool_arguments)
        replies = (node.run_command("GET", "key") for node in cluster.nodes if node.is_running())
        return next((reply for reply in replies if isinstance(reply, bytes)), None)

    return ["GET returned 'old' after a later SET was acknowledged"] if wait_until(read_value, 30) == b"old" else []
