"""A committed transaction that its client resends under a required watch gets null, so a retry loop buys twice.

Trigger: the client loses the reply to EXEC, and sends MULTI to EXEC again on a new connection, as ioredis does.
Cause: the shard cannot tell the resent transaction from one whose WATCH was lost before any attempt.

--control has a ONCE token in the transaction.
"""

import time

from harness import IS_CONTROL, ROUTER_PORT, Connection, require_setup, run_reproduction

KEY = "{42}:wallet"


def run_purchase(client, deadline_millis):
    client.run_command("MULTI")
    if IS_CONTROL:
        client.run_command("ONCE", "{42}:order", "PXAT", deadline_millis)
    client.run_command("DECRBY", KEY, 30)
    return client.run_command("EXEC")


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    exit_code, output = cluster.run_tool("settings", "--require-watch", "{*}:wallet")
    require_setup(exit_code == 0, f"settings failed: {output}")
    client, deadline_millis = Connection(ROUTER_PORT), int(time.time() * 1000) + 3_600_000
    client.run_command("WATCH", KEY)
    require_setup(isinstance(run_purchase(client, deadline_millis), list), "the first attempt has not committed")
    reply = run_purchase(Connection(ROUTER_PORT), deadline_millis)
    return ["the resent transaction got null, although it has committed"] if reply is None else []


if __name__ == "__main__":
    run_reproduction(reproduce)
