"""A clean reboot beside a dead machine stops a shard until `trust-disks`, if the controllers elect a leader meanwhile.

Cause: the controllers' token of the stop is only in their leader's memory. See journal/clean-stop-record.md.

--control restarts a follower of the controllers.
"""

import signal

from core_support import find_controller_leader, find_last_election_term
from harness import IS_CONTROL, Cluster, remove_durability_markers, require_setup, run_reproduction, wait_until

OBSERVED_SECONDS = 15


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    witness = cluster.require_leader()
    dead_node, rebooted_node = (node for node in cluster.nodes if node is not witness)
    dead_node.stop_process()
    require_setup(wait_until(lambda: cluster.get_status()["warnings"], 60), "the controllers missed the failure")

    def stop_with_record() -> bool:
        rebooted_node.start_process()
        cluster.write_key("key", "value")
        rebooted_node.stop_process(signal.SIGTERM)
        return "recorded a clean stop" in rebooted_node.read_log()

    require_setup(wait_until(stop_with_record, 60), "the node recorded no clean stop")
    remove_durability_markers(rebooted_node.directory)

    leader = find_controller_leader(cluster)
    term = find_last_election_term(leader)
    restarted = next(controller for controller in cluster.controllers if (controller is leader) != IS_CONTROL)
    restarted.stop_process()
    restarted.start_process()
    require_setup(
        IS_CONTROL or wait_until(lambda: find_last_election_term(find_controller_leader(cluster)) > term, 60),
        "the controllers elected no leader",
    )
    rebooted_node.start_process()
    if cluster.find_leader("key", timeout_seconds=OBSERVED_SECONDS):
        return []
    cluster.require_tool("trust-disks", "--no-disk-was-restored")
    cluster.require_leader()
    return [f"two running replicas had no leader for {OBSERVED_SECONDS} s, until trust-disks"]


run_reproduction(reproduce)
