"""An imported table with a different flipped bit on each replica is not salvaged if the nodes read the damage first.

By default, the destination has had no checkpoint, and `verify` reads the damage.
--metadata flips the bits in the table's footer, on a destination with a checkpoint.
--control flips them in data blocks, on a destination with a checkpoint.
"""

import os
import signal
import sys

from harness import IS_CONTROL, Connection, compute_slot, require_setup, run_reproduction, wait_until

KEY, OTHER_KEY = "b", "a"  # On shards 0 and 1.
DAMAGES_METADATA = "--metadata" in sys.argv


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(OTHER_KEY, "value")
    nodes = cluster.shards[1]
    for node in nodes if IS_CONTROL or DAMAGES_METADATA else []:
        node.stop_process(signal.SIGTERM)  # This writes a checkpoint.
        node.start_process()
        require_setup(wait_until(cluster.is_healthy, 30), "no restart")
    connection = Connection(cluster.require_leader(KEY).port)
    connection.run_pipeline([("SET", f"{{{KEY}}}{index}", os.urandom(12000)) for index in range(800)])
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1)
    require_setup(
        wait_until(lambda: all(list((node.directory / "staging").rglob("*.sst")) for node in nodes), 5), "no table"
    )
    for node in nodes if DAMAGES_METADATA else []:
        node.stop_process()
    for index, node in enumerate(nodes):
        table = max((node.directory / "staging").rglob("*.sst"), key=lambda path: path.stat().st_size)
        with table.open("r+b") as file:
            size = table.stat().st_size
            offset = size - 10 - index if DAMAGES_METADATA else size * (index + 1) // 4
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)

    def is_repaired():
        for node in nodes:
            node.start_process()
        return cluster.run_tool("verify", timeout_seconds=10)[0] == 0

    if wait_until(is_repaired, 50, 1):
        print("salvaged tables:", sum(node.read_log().count("salvaged a staged") for node in nodes))
        return []
    errors = [line[:330] for line in nodes[0].read_log().splitlines() if "level=INFO" not in line]
    return [f"verify fails after 50 s: {cluster.get_status()['warnings']}", f"log: {errors[-2:]}"]


run_reproduction(reproduce, shard_count=2)
