"""Two forced survivors release the same slots to each other, which deletes every copy of their keys.

Trigger: a follower of shard 0 is down while a slot moves to shard 1. It is moving back when all three shards lose
their majority; one lost follower of shard 2 is unresponsive (SIGSTOP). Shards 1, 0 and 2 are forced in that order.
The survivor of shard 1 has every write. Later the leadership of shards 0 and 1 is transferred.

Cause: fetchOwnershipReport waits callTimeout for the unresponsive replica, which delays the release of shard 0's
stale copy. Meanwhile shard 1 aborts its export, and discardImport (protocol/apply.go) calls raiseEpochs for slots
that shard 0 still owns. Both shards now report the slots at the failed migration's epoch. Each merges the other's
report into its map (collectClaims), accepts an equal epoch as a handoff (FindLostChanges, addReport), and deletes
its keys.

--control omits the second migration.
"""

import signal
import time

from harness import IS_CONTROL, Connection, compute_slot, run_reproduction, wait_until

KEY = "b"  # On shard 0.


def reproduce(cluster):
    cluster.start_cluster()
    Connection(cluster.require_leader(KEY).port).run_pipeline(
        [("SET", f"{{{KEY}}}{index}", "x" * 2000) for index in range(3000)]
    )
    cluster.require_tool("verify")
    followers = [
        [node for node in nodes if b"role:master" not in node.run_command("INFO", "replication")]
        for nodes in cluster.shards
    ]
    survivors, unresponsive_node = [nodes[0] for nodes in followers], followers[2][1]
    survivors[0].stop_process()
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1)
    cluster.write_key(KEY, "value")
    if not IS_CONTROL:
        cluster.require_tool("import-limit", "--shard", 0, "--keys-per-second", 100)
        cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 0, "--detach")
    time.sleep(3)
    unresponsive_node.send_signal(signal.SIGSTOP)
    for node in set(cluster.nodes) - {*survivors, unresponsive_node}:
        node.stop_process()
        node.erase_directory()
    survivors[0].start_process()
    for shard in (1, 0, 2):
        cluster.force_recovery(survivors[shard])
        time.sleep(3)
    unresponsive_node.stop_process()
    unresponsive_node.erase_directory()
    for node in cluster.nodes:
        node.start_process()
    wait_until(cluster.is_healthy, 20)
    for shard in range(2):
        wait_until(lambda shard=shard: cluster.run_tool("shard", "transfer-leadership", shard)[0] == 0, 20)
    time.sleep(5)
    if not (leader := cluster.find_leader(KEY, timeout_seconds=10)):
        return ["no node serves the slot"]
    return ["an acknowledged key that a survivor held is gone"] if leader.run_command("GET", KEY) is None else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=3)
