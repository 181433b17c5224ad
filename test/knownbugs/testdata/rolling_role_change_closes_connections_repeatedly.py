"""While nodes disagree about a user's role, the router closes that user's connections again and again.

The user is promoted, and only half of the nodes have reloaded. Each new connection gets its role from any node,
and the check a second later asks any node again.

--control reloads all nodes.
"""

import signal
import time

from harness import IS_CONTROL, ROUTER_PORT, run_reproduction
from limits_support import DEFAULT_ROLES, connect_as, start_router, start_secured_cluster, write_users

RUN_SECONDS = 15


def reproduce(cluster):
    start_secured_cluster(cluster)
    start_router(cluster, user="game")
    connection = connect_as(ROUTER_PORT, "game")
    write_users({**DEFAULT_ROLES, "game": "operator"})
    for node in cluster.nodes if IS_CONTROL else cluster.shards[0]:
        node.send_signal(signal.SIGHUP)
    close_count, deadline = 0, time.monotonic() + RUN_SECONDS
    while time.monotonic() < deadline:
        try:
            connection.run_pipeline([("INCR", "a"), ("INCR", "b")])
        except OSError:
            close_count += 1
            connection = connect_as(ROUTER_PORT, "game")
        time.sleep(0.05)
    print(summary := f"one change of the role closed the client's connection {close_count} times in {RUN_SECONDS} s")
    return [summary] if close_count > 2 else []


run_reproduction(reproduce, shard_count=2, controller_count=1)
