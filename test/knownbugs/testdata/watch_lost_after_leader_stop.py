"""redis-py and ioredis commit a transaction without its WATCH after a leader stops, and overwrite a deposit.

Trigger: the client runs WATCH and GET. Another client's deposit is acknowledged, and the leader stops with SIGTERM
before EXEC, which comes after the 2 s for which a stopping node waits.

Cause: after a closed connection these clients send the transaction on a new one, without its WATCH.

--control stops no node.
"""

import os
import signal
import sys

from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client

KEY = "{player}:wallet"
PROGRAMS = {"redis-py": (sys.executable, "watched_purchase.py"), "ioredis": ("node", "watched_purchase.cjs")}


def reproduce(cluster):
    violations = []
    for name, (interpreter, program) in PROGRAMS.items():
        cluster.start_cluster()
        cluster.write_key(KEY, 100)
        leader = cluster.require_leader(KEY)
        client = start_client(interpreter, os.path.join(os.path.dirname(__file__), program), leader.port)
        require_setup(client.stdout.readline() == "100\n", f"{name} did not read the balance")
        cluster.write_key(KEY, 1100)
        if not IS_CONTROL:
            leader.stop_process(signal.SIGTERM)
        outcome = exchange_line(client)
        if cluster.require_leader(KEY).run_command("GET", KEY) == b"70":
            violations.append(f"{name} {outcome}, and the wallet has 70 after a deposit of 1000")
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
