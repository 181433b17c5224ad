"""A clean reboot shortly after the death of a machine that led the controllers stops the shard until `trust-disks`.

Promise: docs/recovery.md, "If another machine reboots cleanly meanwhile, its nodes resume by themselves, provided that
the third replica answered at their stop and kept running, and the controllers kept their leader and majority."

Trigger: a machine with a replica and the controllers' leader dies. The controllers elect a leader, which they then
keep. Within about 3 s of that election, a machine without a controller reboots cleanly.

Cause: stopTokenRegistry.mayHaveStoppedAsPlanned in internal/controller/stop_tokens.go takes a node from which the new
leader has no heartbeat, and which it has not marked down yet, for one that has stopped as planned. So it issues no
token, and the node records no stop.

--control lets a follower of the controllers die with the replica.
"""

import time

from core_support import fail_machine, find_controller_leader, find_last_election_term, reboot_cleanly
from harness import IS_CONTROL, require_setup, run_reproduction, wait_until

TIMEOUT_SECONDS = 30


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "value")
    witness = cluster.require_leader()
    dead_node, rebooted_node = (node for node in cluster.nodes if node is not witness)
    former_leader = find_controller_leader(cluster)
    follower = next(controller for controller in cluster.controllers if controller is not former_leader)
    fail_machine([dead_node, follower if IS_CONTROL else former_leader])
    require_setup(wait_until(lambda: find_controller_leader(cluster).is_running(), 30, 0.02), "no controller leads")
    term = find_last_election_term(find_controller_leader(cluster))
    time.sleep(0.5)
    reboot_cleanly(rebooted_node)
    if cluster.find_leader("key", timeout_seconds=TIMEOUT_SECONDS):
        return []
    require_setup(
        find_last_election_term(find_controller_leader(cluster)) == term, "the controllers had another election"
    )
    cluster.require_tool("trust-disks", "--no-disk-was-restored")
    cluster.require_leader()
    return [f"after a clean reboot, two running replicas had no leader for {TIMEOUT_SECONDS} s, until trust-disks"]


if __name__ == "__main__":
    run_reproduction(reproduce)
