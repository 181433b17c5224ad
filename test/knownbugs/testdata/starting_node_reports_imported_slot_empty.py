"""A starting node reports a slot as empty if the slot moved to its shard while the node was stopped.

Trigger: CLUSTER COUNTKEYSINSLOT on a follower of the destination, while it starts after the migration.

Cause: inspectSlot in internal/server/cluster_commands.go takes the slot for another shard's, because the stored slot
map predates the migration.

--control asks for a slot that has not moved.
"""

import signal

from harness import IS_CONTROL, compute_slot, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    # Shard 0 has the key "b", and shard 1 has "a".
    cluster.write_key("a", 1)
    cluster.write_key("b", 1)
    leader, slot = cluster.require_leader("a"), compute_slot("a" if IS_CONTROL else "b")
    follower = next(node for node in cluster.shards[1] if node is not leader)
    follower.stop_process(signal.SIGTERM)
    cluster.require_tool("migrate", "--slots", compute_slot("b"), "--to", 1, "--observe", "0s")
    follower.start_process()
    is_empty = wait_until(lambda: follower.run_command("CLUSTER", "COUNTKEYSINSLOT", slot) == 0, 10, 0.001)
    return [f"the node reported no key in slot {slot}"] if is_empty else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
