"""With a fragmented slot map, DBSIZE, KEYS and FLUSHALL through a router take many seconds, and FLUSHALL ends half
done.

Promise: "The router answers within 1.8 s", so client timeouts of 2 s are safe, and these commands cover the whole
cluster (docs/router.md). The cluster holds 1,000 small keys, and no node runs a long command.

Trigger: `slotkv migrate` has moved single slots, so that the map has 8,192 ranges. The time is linear in that number,
which a rebalancer keeps at about 6.5 for each shard, or 1,560 for 240 shards. The client is redis-py with a timeout of
3 s and its default retries. Each retry of FLUSHALL starts at slot 0 again and is cancelled at its timeout.

Cause: visitSlots (internal/router/keyspace_commands.go) makes one sequential round trip, with a commit for FLUSHALL,
for each range of consecutive slots, and gives each its own deadline. SCAN needs one call of the client for each range.

--control moves as many slots as one range.
"""

import time

import redis

from clients_support import migrate_slots, start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, run_reproduction

KEY_COUNT, TIMEOUT_SECONDS = 1000, 3


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    connection = Connection(ROUTER_PORT, 120)
    connection.run_pipeline([["SET", f"player:{index}", 1] for index in range(KEY_COUNT)])
    migrate_slots(cluster, "0-4095" if IS_CONTROL else ",".join(map(str, range(0, 8192, 2))), 1)
    time.sleep(2)
    connection.run_command("DBSIZE")  # The router learns the new map.
    client, violations = redis.Redis(port=ROUTER_PORT, socket_timeout=TIMEOUT_SECONDS), []
    for arguments in (["DBSIZE"], ["KEYS", "player:1"], ["FLUSHALL"]):
        start = time.monotonic()
        try:
            client.execute_command(*arguments)
        except redis.TimeoutError:
            violations.append(f"{arguments[0]} timed out at every attempt, for {time.monotonic() - start:.0f} s")
        print(f"{arguments[0]} ended after {time.monotonic() - start:.2f} s")
    start = time.monotonic()
    if remaining_count := connection.run_command("DBSIZE"):
        violations.append(
            f"{remaining_count} of {KEY_COUNT} keys remain, which DBSIZE counts in {time.monotonic() - start:.1f} s"
        )
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
