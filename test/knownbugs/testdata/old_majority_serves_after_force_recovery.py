"""After `force-recovery`, the two old replicas return an overwritten value and acknowledge a write that is discarded.

Trigger: the two lost replicas start again while the survivor and the controllers are paused.

Cause: a generation check without an answer lets a replica serve (checkGenerationBeforeLeaderTerm in
internal/raft/core/fencing.go).

--control does not pause the controllers.
"""

import signal
import time

from harness import IS_CONTROL, run_reproduction


def reproduce(cluster):
    violations = []
    cluster.start_cluster()
    survivor, *old_nodes = cluster.nodes
    cluster.write_key("stock", 1)
    cluster.require_tool("verify")
    for node in old_nodes:
        node.stop_process()
    cluster.force_recovery(survivor)
    cluster.write_key("stock", 0)
    paused_processes = [survivor] + ([] if IS_CONTROL else cluster.controllers)
    for process in paused_processes:
        process.send_signal(signal.SIGSTOP)
    for node in old_nodes:
        node.start_process()
    is_acknowledged = False
    if old_leader := cluster.find_leader("stock", old_nodes, 20):
        if (reply := old_leader.run_command("GET", "stock")) == b"1":
            violations.append(f"GET returned {reply!r} after SET 0 was acknowledged")
        is_acknowledged = old_leader.run_command("SET", "order", "paid") == "OK"
    for process in paused_processes:
        process.send_signal(signal.SIGCONT)
    time.sleep(8)
    if is_acknowledged and cluster.require_leader("order").run_command("GET", "order") is None:
        violations.append("an acknowledged SET is gone")
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce)
