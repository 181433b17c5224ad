"""After a reboot beside a dead machine, two replicas with intact disks serve nothing until `trust-disks`.

Cause: see journal/bugs/replication/reboot-beside-dead-machine.md.

--control restarts the process without a reboot.
"""

from harness import IS_CONTROL, remove_durability_markers, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "value")
    dead_node, rebooted_node, _ = cluster.nodes
    dead_node.stop_process()
    rebooted_node.stop_process()
    if not IS_CONTROL:
        remove_durability_markers(rebooted_node.directory)
    rebooted_node.start_process()
    if cluster.find_leader("key", timeout_seconds=20):
        return []
    cluster.require_tool("trust-disks", "--no-disk-was-restored")
    cluster.require_leader()
    return ["two running replicas had no leader for 20 s, until trust-disks"]


if __name__ == "__main__":
    run_reproduction(reproduce)
