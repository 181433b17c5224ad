"""ioredis commits without a WATCH that is 3 s old, if its connection has a backlog after a cutover.

Trigger: 2,000 unrelated commands that fail, so that the former leader forwards them one at a time.

Cause: the backlog exceeds maxWatchForwardingCost. One unrelated command gets UNAVAILABLE, and the next one MOVED.

--control sends 10 such commands.
"""

import time
from pathlib import Path

from harness import IS_CONTROL, compute_slot, exchange_line, require_setup, run_reproduction, start_client

KEY = "{player}:wallet"


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    count = 10 if IS_CONTROL else 2000
    client = start_client("node", Path(__file__).with_name("backlog_purchase.cjs"), cluster.nodes[0].port, count)
    require_setup(client.stdout.readline() == "100\n", "ioredis did not read the balance")
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    cluster.write_key(KEY, 1100)
    time.sleep(3)
    outcome = exchange_line(client)
    if cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
        return [f"ioredis {outcome}, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
