"""FLUSHALL misses a moved slot without an error if its source has restarted after 128 further migrations.

Trigger: shard 1 is flushed and gets a slot. Shard 0 sends 130 other slots to shard 2, restarts, and is flushed.

Cause: FindExportedSlots reads a history of at most maxHistoryLength migrations.

--control moves 10 other slots.
"""

import signal
import time

from harness import IS_CONTROL, compute_slot, require_setup, run_reproduction, wait_until

MIGRATION_SECONDS = 100


def reproduce(cluster):
    def flush_shard(key):
        return cluster.require_leader(key).run_command("FLUSHALL") == "OK"

    cluster.start_cluster()
    # Shard 0 has the keys "b" and "f", shard 1 has "c", and shard 2 has "a".
    cluster.write_key("b", 1)
    require_setup(wait_until(lambda: flush_shard("c"), 60), "FLUSHALL failed on the destination")
    cluster.require_tool("migrate", "--slots", compute_slot("b"), "--to", 1, "--observe", "0s")
    deadline = time.monotonic() + MIGRATION_SECONDS
    for slot in range(10 if IS_CONTROL else 130):
        if time.monotonic() > deadline:
            print(f"only {slot} migrations ended within {MIGRATION_SECONDS} s")
            break
        cluster.run_tool("migrate", "--slots", slot, "--to", 2, "--observe", "0s")
    for node in cluster.shards[0]:
        node.stop_process(signal.SIGTERM)
        node.start_process()
    has_missed_key = (
        flush_shard("f") and flush_shard("a") and cluster.require_leader("b").run_command("EXISTS", "b") == 1
    )
    return ["every shard answered OK to FLUSHALL, and the key still exists"] if has_missed_key else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=3)
