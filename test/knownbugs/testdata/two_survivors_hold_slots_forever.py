"""Two forced survivors that both store a slot never resolve its ownership.

Trigger: a slot moves from shard 0 to 1 while a follower of shard 0 is down, and back while a follower of each shard
is down. All other replicas are lost, and the two followers are forced.

Cause: commitLostChanges (controllerclient/ownership_repair.go) releases slots only if another shard owns them at the
map's epoch, and reclaims or adopts them only if no other shard claims them. Both shards claim the slot at older
epochs, so each waits for the other.

--control stops the follower of shard 0 after the first migration.
"""

from harness import IS_CONTROL, compute_slot, run_reproduction, wait_until

KEY = "b"  # On shard 0.


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, "old")
    cluster.require_tool("verify")
    survivors = [
        next(node for node in nodes if b"role:master" not in node.run_command("INFO", "replication"))
        for nodes in cluster.shards
    ]
    if not IS_CONTROL:
        survivors[0].stop_process()
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1)
    cluster.write_key(KEY, "new")
    for survivor in survivors:
        survivor.stop_process()
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 0)
    for node in set(cluster.nodes) - set(survivors):
        node.stop_process()
        node.erase_directory()
    for survivor in survivors:
        survivor.start_process()
    for survivor in survivors:
        cluster.force_recovery(survivor)
    for node in cluster.nodes:
        node.start_process()
    if wait_until(
        lambda: cluster.find_leader(KEY, timeout_seconds=1) and cluster.run_tool("verify", timeout_seconds=30)[0] == 0,
        45,
        1,
    ):
        return []
    is_served = cluster.find_leader(KEY, timeout_seconds=1) is not None
    output = cluster.run_tool("verify", timeout_seconds=30)[1]
    return [f"after 45 s with all processes running, is_served={is_served}; verify: {output[-200:]}"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
