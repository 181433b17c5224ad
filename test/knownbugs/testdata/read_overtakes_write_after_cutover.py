"""With ioredis's scaleReads, the first pipeline after a cutover runs its reads and writes out of order.

Cause: ioredis resends each redirected command on its own: a write to the new leader, and a read to a follower.

--control leaves out scaleReads.
"""

from pathlib import Path

from harness import IS_CONTROL, IS_ROUTED, compute_slot, exchange_line, require_setup, run_reproduction, start_client

KEY, CUTOVER_COUNT = "{player}:wallet", 6


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 0)
    program = Path(__file__).with_name("mixed_pipeline.cjs")
    client = start_client("node", program, cluster.nodes[0].port, "master" if IS_CONTROL else "slave")
    # A follower of the slot refuses the read behind the redirected write.
    uses_followers = not (IS_CONTROL or IS_ROUTED)
    require_setup(exchange_line(client) == ("0 1 failed" if uses_followers else "0 1 1"), "the first pipeline failed")
    for count in range(1, CUTOVER_COUNT + 1):
        cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", count % 2, "--observe", "0s")
        replies = exchange_line(client)
        if uses_followers and replies == f"{count} {count + 1} failed":
            continue
        require_setup("failed" not in replies, "a pipeline failed")
        if replies != f"{count} {count + 1} {count + 1}":
            return [f"GET, INCR and GET returned {replies}"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
