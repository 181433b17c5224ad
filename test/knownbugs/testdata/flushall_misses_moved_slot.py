"""FLUSHALL on every shard answers OK and leaves the keys of a slot whose cutover falls between the calls.

Cause: each shard flushes the slots that it owns at that moment, and the destination's call comes first.

--control migrates nothing.
"""

from harness import IS_CONTROL, compute_slot, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    # Shard 0 has the keys "b" and "c", and shard 1 has "a".
    cluster.write_key("b", "old")
    replies = [cluster.require_leader("a").run_command("FLUSHALL")]
    if not IS_CONTROL:
        cluster.require_tool("migrate", "--slots", compute_slot("b"), "--to", 1, "--observe", "0s")
    replies.append(cluster.require_leader("c").run_command("FLUSHALL"))
    is_key_kept = cluster.require_leader("b").run_command("GET", "b") == b"old"
    return (
        ["a key exists after both shards answered FLUSHALL with OK"] if is_key_kept and replies == ["OK", "OK"] else []
    )


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
