"""An imported table with a different flipped bit in its footer on each replica is not salvaged.

Cause: the salvage of the store must copy the table's range, although the replay clears those slots.

--control flips the bits in data blocks.
"""

import os
import signal

from harness import IS_CONTROL, Connection, compute_slot, require_setup, run_reproduction, wait_until

KEY, OTHER_KEY = "b", "a"  # On shards 0 and 1.


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(OTHER_KEY, "value")
    nodes = cluster.shards[1]
    for node in nodes:
        node.stop_process(signal.SIGTERM)  # This writes a checkpoint.
        node.start_process()
        require_setup(wait_until(cluster.is_healthy, 30), "no restart")
    connection = Connection(cluster.require_leader(KEY).port)
    connection.run_pipeline([("SET", f"{{{KEY}}}{index}", os.urandom(12000)) for index in range(800)])
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1)
    require_setup(
        wait_until(lambda: all(list((node.directory / "staging").rglob("*.sst")) for node in nodes), 5), "no table"
    )
    for node in [] if IS_CONTROL else nodes:
        node.stop_process()
    for index, node in enumerate(nodes):
        table = max((node.directory / "staging").rglob("*.sst"), key=lambda path: path.stat().st_size)
        with table.open("r+b") as file:
            size = table.stat().st_size
            offset = size * (index + 1) // 4 if IS_CONTROL else size - 10 - index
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
