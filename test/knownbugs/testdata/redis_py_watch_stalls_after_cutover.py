"""With its default options, redis-py's first WATCH after a cutover takes up to 2 s.

Cause: it sleeps after that MOVED. No node can forward a WATCH, which needs its connection.

--control sends a plain command first, as docs/clients.md does.
"""

import time

import redis

from harness import IS_CONTROL, compute_slot, run_reproduction

KEY = "{player}:wallet"


def reproduce(cluster):
    cluster.start_cluster()
    client = redis.RedisCluster("127.0.0.1", cluster.nodes[0].port)
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    if IS_CONTROL:
        client.exists(KEY)
    start = time.monotonic()
    client.pipeline(transaction=True).watch(KEY)
    seconds = time.monotonic() - start
    return [f"WATCH took {seconds:.1f} s"] if seconds > 0.2 else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
