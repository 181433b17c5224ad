"""With `--accept-stale-map`, a second forced survivor lacks a write that the first has acknowledged.

Trigger: the controllers are down during both recoveries, and the first survivor is paused during the second.

Cause: only the first survivor knows of its recovery, and it does not answer.

--control does not pause it, so the second recovery is refused.
"""

import signal

from harness import IS_CONTROL, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key("key", "old")
    cluster.require_tool("verify")
    first = cluster.require_leader()
    second, third = (node for node in cluster.nodes if node is not first)
    for process in [second, third, *cluster.controllers]:
        process.stop_process()
    cluster.force_recovery(first, "--accept-stale-map")
    cluster.write_key("key", "new")
    if not IS_CONTROL:
        first.send_signal(signal.SIGSTOP)
    second.start_process()
    if IS_CONTROL:
        cluster.run_tool("force-recovery", "--accept-data-loss", "--accept-stale-map", seed=second.address)
    else:
        cluster.force_recovery(second, "--accept-stale-map")
    leader = cluster.find_leader("key", [second], timeout_seconds=5)
    return ["the second survivor lacks the write"] if leader and leader.run_command("GET", "key") == b"old" else []


if __name__ == "__main__":
    run_reproduction(reproduce)
