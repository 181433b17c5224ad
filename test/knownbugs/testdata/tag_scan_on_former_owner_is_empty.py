"""go-redis's SCAN of one hash tag returns no key and no error after the tag's slot has moved.

Trigger: go-redis routes SCAN MATCH {tag}* by the tag's slot, and has not refreshed its slot map since the migration.

Cause: scanKeys (internal/redis/command/shard_scope.go) sends no MOVED, which would break clients that scan every
shard.

--control migrates another slot.
"""

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    compute_slot,
    exchange_line,
    require_setup,
    run_reproduction,
    start_client,
)

TAG, KEY_COUNT = "{player}", 50


def reproduce(cluster):
    cluster.start_cluster()
    for index in range(KEY_COUNT):
        cluster.write_key(f"{TAG}:item:{index}", 1)
    leader = cluster.require_leader(TAG)
    client = start_client(BINARY_DIRECTORY / "goredisclient", "-seed", leader.address, "-scan", f"{TAG}:*")
    require_setup(exchange_line(client) == f"{KEY_COUNT} <nil>", "the first scan is incomplete")
    slot = compute_slot(TAG) + (1 if IS_CONTROL else 0)
    cluster.require_tool("migrate", "--slots", slot, "--to", 1 if leader in cluster.shards[0] else 0, "--observe", "0s")
    return [f"Scan returned 0 of {KEY_COUNT} keys without an error"] if exchange_line(client) == "0 <nil>" else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
