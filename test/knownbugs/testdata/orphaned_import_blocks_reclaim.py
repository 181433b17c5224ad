"""The only complete copy of slots is never served again if another forced survivor has a partial import of them.

Trigger: a slot moves from shard 0 to 1 and then to 2. A follower of shards 0 and 1 misses both migrations, and a
follower of shard 2 stops during the second. All other replicas are lost, and the three followers are forced.

Cause: addReport (controllerclient/ownership_repair.go) counts shard 2's live import as a claim, so shard 0 does not
reclaim; shard 2 does not adopt slots that shard 0 claims; and repeatLostDiscard does not end an import of which the
source has no record.

--control stops the follower of shard 2 before the second migration.
"""

import time

from harness import IS_CONTROL, Connection, compute_slot, require_setup, run_reproduction, wait_until

KEY = "b"  # On shard 0.


def reproduce(cluster):
    cluster.start_cluster()
    Connection(cluster.require_leader(KEY).port).run_pipeline(
        [("SET", f"{{{KEY}}}{index}", "x" * 2000) for index in range(3000)]
    )
    cluster.require_tool("verify")
    survivors = [
        next(node for node in nodes if b"role:master" not in node.run_command("INFO", "replication"))
        for nodes in cluster.shards
    ]
    for survivor in survivors if IS_CONTROL else survivors[:2]:
        survivor.stop_process()
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1)
    cluster.require_tool("import-limit", "--shard", 2, "--keys-per-second", 100)
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 2, "--detach")
    time.sleep(2)
    survivors[2].stop_process()
    cluster.require_tool("import-limit", "--shard", 2, "--keys-per-second", 0)
    require_setup(
        wait_until(lambda: cluster.run_tool("migrations")[1].count("success") == 2, 60),
        "the second migration did not succeed",
    )
    for node in set(cluster.nodes) - set(survivors):
        node.stop_process()
        node.erase_directory()
    for survivor in survivors:
        survivor.start_process()
    for survivor in survivors:
        cluster.force_recovery(survivor)
    for node in cluster.nodes:
        node.start_process()
    return [] if cluster.find_leader(KEY) else ["no node serves the slot after 30 s with all processes running"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=3)
