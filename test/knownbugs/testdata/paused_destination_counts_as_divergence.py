"""A pause of the destination's leader rolls back a migration that converges, as one that does not.

The writes take 70% of the import limit, and the policy is refuse. --control leaves out the pauses.
"""

import itertools
import json
import signal
import threading
import time

from harness import IS_CONTROL, Cluster, Connection, compute_slot, require_setup, run_reproduction, wait_until

IMPORT_LIMIT, WRITE_RATE, KEY_COUNT, BATCH_SIZE = 2000, 1400, 12_000, 50
PAUSE_COUNT, PAUSE_SECONDS = 3, 2.5
VALUE = "x" * 100


def write_keys(connection: Connection) -> None:
    for start in itertools.count(0, BATCH_SIZE):
        deadline = time.monotonic() + BATCH_SIZE / WRITE_RATE
        connection.run_pipeline([("SET", f"{{b}}new{index}", VALUE) for index in range(start, start + BATCH_SIZE)])
        time.sleep(max(0, deadline - time.monotonic()))


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    source = cluster.require_leader("b")
    connection = Connection(source.port)
    for start in range(0, KEY_COUNT, 500):
        connection.run_pipeline([("SET", f"{{b}}old{index}", VALUE) for index in range(start, start + 500)])
    cluster.require_tool("import-limit", "--shard", 1, "--keys-per-second", IMPORT_LIMIT)
    threading.Thread(target=write_keys, args=(connection,), daemon=True).start()
    cluster.require_tool("migrate", "--slots", compute_slot("b"), "--to", 1, "--detach", "--on-divergence", "refuse")

    def get_migration() -> dict:
        report = json.loads(cluster.require_tool("migrations", "--json", seed=source.address))
        return (report if isinstance(report, list) else report["migrations"])[0]

    require_setup(wait_until(lambda: get_migration()["state"] == "replicating", 30), "the change stream did not start")
    for _ in range(0 if IS_CONTROL else PAUSE_COUNT):
        time.sleep(2)
        if get_migration()["state"] != "replicating":
            break
        leader = require_setup(cluster.find_leader("a", cluster.shards[1]), "shard 1 has no leader")
        leader.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        leader.send_signal(signal.SIGCONT)
    require_setup(wait_until(lambda: get_migration()["state"] in ("success", "failed"), 40), "no outcome in 40 s")
    migration = get_migration()
    if migration["state"] == "success":
        return []
    require_setup("does not converge" in migration["message"], migration["message"])
    return [f"with an import limit of {IMPORT_LIMIT} keys/s, {migration['message']}"]


run_reproduction(reproduce, shard_count=2, controller_count=1)
