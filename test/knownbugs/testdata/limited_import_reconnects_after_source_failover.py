"""After a crash of the source's leader, a change stream under an import limit reconnects in a loop and its lag grows.

The writes take 70% of the import limit. --control leaves out the restarts.
--outcome uses the policy refuse and waits for the end of the migration.
"""

import itertools
import json
import sys
import threading
import time
from pathlib import Path

from harness import (
    IS_CONTROL,
    ROUTER_PORT,
    Cluster,
    Connection,
    compute_slot,
    require_setup,
    run_reproduction,
    wait_until,
)

IMPORT_LIMIT, WRITE_RATE, KEY_COUNT, BATCH_SIZE = 200, 140, 2000, 4
MAX_RESTART_COUNT, OBSERVED_SECONDS = 4, 4
WAITS_FOR_OUTCOME = "--outcome" in sys.argv
VALUE = "x" * 100


def write_keys(connection: Connection) -> None:
    for start in itertools.count(0, BATCH_SIZE):
        deadline = time.monotonic() + BATCH_SIZE / WRITE_RATE
        connection.run_pipeline([("SET", f"{{b}}new{index}", VALUE) for index in range(start, start + BATCH_SIZE)])
        time.sleep(max(0, deadline - time.monotonic()))


def count_opened_connections() -> int:
    """Returns the number of TCP connections that the network namespace has opened."""
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return int(values[names.index("ActiveOpens")])


def get_migration(cluster: Cluster) -> dict:
    report = json.loads(cluster.require_tool("migrations", "--json"))
    return (report if isinstance(report, list) else report["migrations"])[0]


def measure_stream(cluster: Cluster) -> tuple[int, int]:
    """Returns the growth of the lag in bytes and the number of new connections in OBSERVED_SECONDS."""
    lag_bytes, connection_count = get_migration(cluster)["progress"]["lag_bytes"], count_opened_connections()
    time.sleep(OBSERVED_SECONDS)
    connection_count = count_opened_connections() - connection_count
    growth_bytes = get_migration(cluster)["progress"]["lag_bytes"] - lag_bytes
    print(f"in {OBSERVED_SECONDS} s: lag {growth_bytes:+} bytes, {connection_count} new connections")
    return growth_bytes, connection_count


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.start_router()
    connection = Connection(ROUTER_PORT)
    for start in range(0, KEY_COUNT, 500):
        connection.run_pipeline([("SET", f"{{b}}old{index}", VALUE) for index in range(start, start + 500)])
    cluster.require_tool("import-limit", "--shard", 1, "--keys-per-second", IMPORT_LIMIT)
    threading.Thread(target=write_keys, args=(connection,), daemon=True).start()
    policy = "refuse" if WAITS_FOR_OUTCOME else "throttle"
    cluster.require_tool("migrate", "--slots", compute_slot("b"), "--to", 1, "--detach", "--on-divergence", policy)
    require_setup(wait_until(lambda: get_migration(cluster)["state"] == "replicating", 30), "no change stream began")
    for _ in range(MAX_RESTART_COUNT):
        if not IS_CONTROL:
            leader = cluster.require_leader("b")
            leader.stop_process()
            leader.start_process()
        time.sleep(1.5)
        if measure_stream(cluster)[0] <= 0:
            continue
        growth_bytes, connection_count = measure_stream(cluster)
        if growth_bytes <= 0:
            continue
        if WAITS_FOR_OUTCOME:
            wait_until(lambda: get_migration(cluster)["state"] in ("success", "failed"), 60)
            print(cluster.require_tool("migrations"))
        return [f"the lag grew by {growth_bytes} bytes in {OBSERVED_SECONDS} s, with {connection_count} connections"]
    return []


run_reproduction(reproduce, shard_count=2, controller_count=1)
