"""node-redis commits without its WATCH if the slot has moved, its new owner restarts, and its former leader pauses.

Cause: after a leader notice, node-redis sends the queued transaction to the announcer, which is the slot's new owner.
That redirects transactions only on slots that it has imported since its start, and in the last 10 minutes.

--control restarts no node.
"""

import signal
from pathlib import Path

from harness import IS_CONTROL, compute_slot, exchange_line, require_setup, run_reproduction, start_client

KEY = "{player}:wallet"


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    former_leader = cluster.require_leader(KEY)
    client = start_client("node", Path(__file__).with_name("relocated_purchase.cjs"), cluster.nodes[0].port)
    require_setup(client.stdout.readline() == "100\n", "node-redis did not read the balance")
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    cluster.write_key(KEY, 1100)
    if not IS_CONTROL:
        for node in cluster.shards[1]:
            node.stop_process(signal.SIGTERM)
            cluster.start_cluster()
    print("node-redis read", exchange_line(client))
    former_leader.send_signal(signal.SIGSTOP)
    print("node-redis", outcome := exchange_line(client))
    former_leader.stop_process()
    if cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
        return [f"node-redis {outcome}, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
