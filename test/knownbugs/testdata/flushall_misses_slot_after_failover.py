"""FLUSHALL on every shard answers OK and leaves the keys of a slot that moves between the calls.

Trigger: the destination is flushed first, and its leader changes before the source is flushed.

Cause: only the memory of the leader that ran a flush records it (slotHistory in internal/shard/lost_slots.go).

--control keeps the leader.
"""

from harness import IS_CONTROL, compute_slot, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    # Shard 0 has the keys "b" and "c", and shard 1 has "a".
    cluster.write_key("b", "old")
    destination = cluster.require_leader("a")
    replies = [destination.run_command("FLUSHALL")]
    if not IS_CONTROL:
        destination.stop_process()
        cluster.require_leader("a")
        destination.start_process()
        require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not recover")
    cluster.require_tool("migrate", "--slots", compute_slot("b"), "--to", 1, "--observe", "0s")
    replies.append(cluster.require_leader("c").run_command("FLUSHALL"))
    is_missed = cluster.require_leader("b").run_command("GET", "b") == b"old" and replies == ["OK", "OK"]
    return ["a key exists after both shards answered FLUSHALL with OK"] if is_missed else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
