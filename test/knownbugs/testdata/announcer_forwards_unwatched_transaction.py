"""After a leader notice, node-redis commits a transaction that has lost its WATCH, if its first command is large.

Trigger: node-redis runs WATCH and GET. A deposit is acknowledged, and the leader is paused. The client then sends a
transaction that starts with a SET of 50 KB, over a link with an MTU of 1,500 bytes and a rate of 200 Mbit/s.

Cause: sendLeaderNotice names the announcing node as the last destination, which must not execute the transaction.
But MULTI and the large command arrive in different batches, so mishandlesRedirect (commandCount == 0) classifies the
client as phpredis, and the node forwards the transaction to the new leader.

With --control, that value has 100 bytes.
"""

import signal
import subprocess
from pathlib import Path

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client

KEY = "{player}:wallet"


def reproduce(cluster):
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    # On a kernel without sch_tbf, tc prints an error and the bug may not show.
    subprocess.run("tc qdisc add dev lo root tbf rate 200mbit burst 8kb latency 100ms".split(), check=False)
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    leader = cluster.require_leader(KEY)
    program = Path(__file__).with_name("profile_purchase.cjs")
    client = start_client("node", program, cluster.nodes[0].port, 100 if IS_CONTROL else 50_000)
    require_setup(client.stdout.readline() == "100\n", "node-redis did not read the balance")
    cluster.write_key(KEY, 1100)
    leader.send_signal(signal.SIGSTOP)
    outcome = exchange_line(client)
    leader.stop_process()
    if cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
        return [f"node-redis {outcome}, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
