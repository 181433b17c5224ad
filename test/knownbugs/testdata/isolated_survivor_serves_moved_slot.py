"""With `--accept-stale-map`, a survivor that has missed a migration returns an overwritten value of the moved slot.

Trigger: the controllers are down, and the nodes of the destination are paused during the recovery.

Cause: only other processes know of the migration, so the survivor serves by its stored map until one answers.

--control does not pause the destination.
"""

import signal

from harness import IS_CONTROL, Connection, compute_slot, require_setup, run_reproduction, wait_until

KEY = "{b}:wallet"


def has_applied_write(node):
    connection = Connection(node.port)
    try:
        return connection.run_pipeline([["READONLY"], ["GET", KEY]])[1] == b"old"
    finally:
        connection.close()


def reproduce(cluster):
    cluster.start_cluster()
    source, destination = cluster.shards
    cluster.write_key(KEY, "old")
    leader = cluster.require_leader(KEY)
    require_setup(leader in source, f"shard 0 does not own {KEY}")
    survivor = next(node for node in source if node is not leader)
    require_setup(wait_until(lambda: has_applied_write(survivor), 60), "the survivor did not apply the write")
    survivor.stop_process()
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1)
    cluster.write_key(KEY, "new")
    for process in source + cluster.controllers:
        process.stop_process()
    if not IS_CONTROL:
        for node in destination:
            node.send_signal(signal.SIGSTOP)
    survivor.start_process()
    cluster.force_recovery(survivor, "--accept-stale-map")
    is_stale = wait_until(lambda: survivor.run_command("GET", KEY) == b"old", 15)
    return ["the survivor returned the value from before the migration"] if is_stale else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
