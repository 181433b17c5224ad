"""During a rolling upgrade, FLUSHALL succeeds on every shard although a moved slot keeps its keys.

Trigger: one replica of each shard is stopped for its upgrade from 0.3.0, and the slot moves between the two calls.

Cause: RecordFlush in internal/shard/flush_record.go needs cluster version 4.

--control starts every node with the current binary.
"""

import signal

from harness import IS_CONTROL, compute_slot, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    def flush_shard(key):
        return cluster.require_leader(key).run_command("FLUSHALL") == "OK"

    for process in cluster.controllers + cluster.nodes:
        process.select_release(None if IS_CONTROL else "0.3.0")
    cluster.start_cluster()
    for nodes in cluster.shards:
        nodes[0].stop_process(signal.SIGTERM)
        for node in nodes[1:]:
            node.upgrade_process()
    # Shard 0 has the keys "b" and "c", and shard 1 has "a".
    cluster.write_key("b", 1)
    require_setup(wait_until(lambda: flush_shard("a"), 60), "FLUSHALL failed on the destination")
    cluster.require_tool("migrate", "--slots", compute_slot("b"), "--to", 1, "--observe", "0s")
    has_missed_key = flush_shard("c") and cluster.require_leader("b").run_command("EXISTS", "b") == 1
    return ["both shards answered OK to FLUSHALL, and the key still exists"] if has_missed_key else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
