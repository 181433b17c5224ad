"""node-redis stays on the paused leader of a single shard, and with useReplicas it waits for a dead follower.

Trigger: the leader is paused. Later a follower is killed, and a client connects while the slot map still lists it.

--control pauses and kills no node.
"""

import os
import signal

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until

PROGRAM_PATH = os.path.join(os.path.dirname(__file__), "node_redis_reads.cjs")


def wait_for_reads(client):
    return wait_until(lambda: exchange_line(client) == "10", 20)


def reproduce(cluster):
    violations = []
    cluster.start_cluster()
    leader = cluster.require_leader()
    client = start_client("node", PROGRAM_PATH, leader.port)
    require_setup(wait_for_reads(client), "node-redis did not connect")
    if not IS_CONTROL:
        leader.send_signal(signal.SIGSTOP)
        require_setup(
            cluster.find_leader("key", [node for node in cluster.nodes if node is not leader]), "no new leader"
        )
    if not wait_for_reads(client):
        violations.append("reads fail 20 s after a paused leader was replaced")
    leader.send_signal(signal.SIGCONT)
    require_setup(wait_until(cluster.is_healthy, 60), "the paused node did not return")
    leader = cluster.require_leader()
    require_setup(
        wait_until(lambda: len(leader.run_command("CLUSTER", "SLOTS")[0][2:]) == 3, 60), "the slot map lacks a follower"
    )
    if not IS_CONTROL:
        next(node for node in cluster.nodes if node is not leader).stop_process()
    if not wait_for_reads(start_client("node", PROGRAM_PATH, leader.port, "replicas")):
        violations.append("reads with useReplicas fail 20 s after a follower died")
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce)
