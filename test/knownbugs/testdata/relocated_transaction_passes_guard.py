"""node-redis commits without its WATCH if the slot has moved, its former leader pauses, and the guard is used up.

Cause: after a leader notice, node-redis sends the queued transaction to the announcer, which is the slot's new owner.
That redirects only the connection's first transaction on the slot (takeGuardedSlot). In an application the other
transaction must come just before the relocation. Here it uses a node client, which does not read the map after MOVED.
An import over 10 minutes ago leaves no guard either.

--control sends no other transaction.
"""

import signal
from pathlib import Path

from harness import IS_CONTROL, compute_slot, exchange_line, require_setup, run_reproduction, start_client

KEY = "{player}:wallet"


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    leader = cluster.require_leader(KEY)
    program = Path(__file__).with_name("relocated_purchase.cjs")
    client = start_client("node", program, cluster.nodes[0].port, "plain" if IS_CONTROL else "second-transaction")
    require_setup(client.stdout.readline() == "100\n", "node-redis did not read the balance")
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1, "--observe", "0s")
    cluster.write_key(KEY, 1100)
    leader.send_signal(signal.SIGSTOP)
    outcome = exchange_line(client)
    leader.stop_process()
    if cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
        return [f"node-redis {outcome}, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
