"""A slow ioredis process loses updates under WATCH if the leader changes twice within about 1 s.

Trigger: a node gets SIGTERM while it gains leadership, and hands over 1 s later.

Cause: the refresh of the slot map after the first change ends after the second, between WATCH and EXEC.

--control sends SIGTERM 1 s later.
"""

import random
import signal
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Connection, exchange_line, require_setup, run_reproduction, start_client, wait_until

KEY, STOP_COUNT = "counter", 12


def stop_successor(cluster):
    successor = cluster.require_leader(KEY)
    idle_connection = Connection(successor.port)
    require_setup(idle_connection.run_command("WATCH", "other") == "OK", "WATCH failed")
    cluster.require_tool("shard", "transfer-leadership", 0)
    time.sleep(1.5)
    leader = cluster.require_leader(KEY)
    arguments = ("shard", "transfer-leadership", 0, "--to", successor.address)
    with leader.log_path.open() as log_file:
        log_file.read()
        threading.Thread(target=cluster.run_tool, args=arguments, daemon=True).start()
        wait_until(lambda: "transferring leadership" in log_file.read(), 5, 0.0001)
    time.sleep(1 if IS_CONTROL else random.uniform(0, 0.001))
    successor.stop_process(signal.SIGTERM)
    idle_connection.close()
    successor.start_process()
    require_setup(wait_until(cluster.is_healthy, 60), "the node did not return")


def reproduce(cluster):
    cluster.start_cluster()
    ports = [node.port for node in cluster.nodes]
    client = start_client("node", Path(__file__).with_name("watched_counter.cjs"), KEY, *ports)
    time.sleep(2)
    for stop_count in range(1, STOP_COUNT + 1):
        stop_successor(cluster)
        time.sleep(1.5)
        if lost_count := int(exchange_line(client)):
            return [f"{lost_count} acknowledged increments were lost at stop {stop_count}"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
