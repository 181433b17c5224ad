"""A resent FLUSHALL succeeds on every shard although a moved slot keeps its keys.

Trigger: the destination is flushed, the slot moves, and three replies to the source's FLUSHALL are lost.

Cause: RecordFlush in internal/shard/flush_record.go reports a missed slot only maxMissedSlotReports times.

--control reads the first reply.
"""

from harness import IS_CONTROL, compute_slot, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    def flush_shard(key):
        return cluster.require_leader(key).run_command("FLUSHALL") == "OK"

    cluster.start_cluster()
    # Shard 0 has the keys "b" and "c", and shard 1 has "a".
    cluster.write_key("b", 1)
    require_setup(wait_until(lambda: flush_shard("a"), 60), "FLUSHALL failed on the destination")
    cluster.require_tool("migrate", "--slots", compute_slot("b"), "--to", 1, "--observe", "0s")
    for _ in range(0 if IS_CONTROL else 3):
        flush_shard("c")
    has_missed_key = flush_shard("c") and cluster.require_leader("b").run_command("EXISTS", "b") == 1
    return ["both shards answered OK to FLUSHALL, and the key still exists"] if has_missed_key else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
