"""Beside a dead machine, a second clean stop in the first seconds after a clean reboot stops the shard until
`trust-disks`.

Promise: docs/recovery.md, "If another machine reboots cleanly meanwhile, its nodes resume by themselves, provided that
the third replica answered at their stop and kept running, and the controllers kept their leader and majority."

Trigger: one machine is dead and silent. Another reboots cleanly, and its node is restarted with SIGTERM 1 s after its
start, as by a configuration run at boot. The third replica and all controllers run throughout.

Cause: the first process claims both stop tokens at its first probe (Replica.attemptRecovery in
internal/raft/replica/recovery.go, Node.claimWitnessedStop in internal/raft/core/clean_stop.go), but resumes only after
two probe timeouts for the silent voter. Until then Node.PlanCleanStop returns no voter, so its stop neither renews the
record nor releases the tokens, and no durability marker exists.

--control restarts the node only after it has resumed.
"""

import signal
import time

from core_support import fail_machine, reboot_cleanly
from harness import IS_CONTROL, require_setup, run_reproduction, wait_until

TIMEOUT_SECONDS = 30


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "value")
    dead_node, rebooted_node, _ = cluster.nodes
    fail_machine([dead_node])
    cluster.write_key("key", "value")
    reboot_cleanly(rebooted_node)
    require_setup("recorded a clean stop" in rebooted_node.read_log(), "the node recorded no clean stop")
    require_setup(wait_until(lambda: rebooted_node.read_log().count("opened the replica") == 2, 30, 0.02), "no start")
    time.sleep(1)
    if IS_CONTROL:
        cluster.write_key("key", "value")
    rebooted_node.stop_process(signal.SIGTERM)
    rebooted_node.start_process()
    if cluster.find_leader("key", timeout_seconds=TIMEOUT_SECONDS):
        return []
    cluster.require_tool("trust-disks", "--no-disk-was-restored")
    cluster.require_leader()
    return [f"after two clean stops, two running replicas had no leader for {TIMEOUT_SECONDS} s, until trust-disks"]


if __name__ == "__main__":
    run_reproduction(reproduce)
