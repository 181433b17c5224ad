"""ONCE of ioredis waits for the paused leader of another shard, unless the program names its key.

Cause: ioredis takes key positions from a built-in table, and sends an unknown command to a random leader.

--control names the key, as docs/clients.md does.
"""

import signal
from pathlib import Path

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    program = Path(__file__).with_name("once_purchases.cjs")
    client = start_client("node", program, cluster.nodes[0].port, "named" if IS_CONTROL else "bare")
    require_setup(wait_until(lambda: exchange_line(client) == "100", 60), "ioredis did not connect")
    cluster.require_leader("a").send_signal(signal.SIGSTOP)
    count = exchange_line(client)
    return [] if count == "100" else [f"{count} of 100 purchases on a healthy shard ended within 5 s"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
