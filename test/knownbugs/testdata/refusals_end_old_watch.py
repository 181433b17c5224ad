"""ioredis must keep a WATCH that is over a minute old, after a cutover and 10 s of UNAVAILABLE that it ignores.

Trigger: the client repeats a read whose reply is too large to be forwarded.

A node that counts such a watch as abandoned answers MOVED, and ioredis then commits without it.

--control waits 3 s, so the watch is under a minute old.
"""

import time
from pathlib import Path

from harness import IS_CONTROL, compute_slot, exchange_line, require_setup, run_reproduction, start_client

KEY = "{player}:wallet"


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    cluster.write_key("{player}:prices", "x" * 300_000)
    client = start_client("node", Path(__file__).with_name("cart_purchase.cjs"), cluster.nodes[0].port)
    require_setup(client.stdout.readline() == "100\n", "ioredis did not read the balance")
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    cluster.write_key(KEY, 1100)
    time.sleep(3 if IS_CONTROL else 50)
    outcome = exchange_line(client)
    if cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
        return [f"ioredis {outcome}, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
