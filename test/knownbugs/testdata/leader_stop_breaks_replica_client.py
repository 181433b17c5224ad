"""After a leader's restart, some reads of node-redis with useReplicas keep failing in a healthy cluster.

Cause: it takes the notice of the new leader (internal/server/leader_notices.go) for the removal of the old one, and
destroys that connection, but keeps sending reads to it.

--control restarts no node.
"""

import os
import signal
import time

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until

PROGRAM_PATH = os.path.join(os.path.dirname(__file__), "node_redis_reads.cjs")
RESTART_COUNT, RECOVERY_SECONDS = 4, 10


def reproduce(cluster):
    cluster.start_cluster()
    time.sleep(3)
    client = start_client("node", PROGRAM_PATH, cluster.nodes[0].port, "replicas", "writes")
    require_setup(wait_until(lambda: exchange_line(client) == "10", 60), "node-redis did not connect")
    for _ in range(1 if IS_CONTROL else RESTART_COUNT):
        if not IS_CONTROL:
            leader = cluster.require_leader()
            leader.stop_process(signal.SIGTERM)
            time.sleep(1)
            leader.start_process()
        time.sleep(RECOVERY_SECONDS)
        if not wait_until(lambda: exchange_line(client) == "10", RECOVERY_SECONDS):
            return [f"reads still fail {2 * RECOVERY_SECONDS} s after the restart"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
