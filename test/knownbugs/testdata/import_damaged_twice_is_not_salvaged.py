"""A recently imported table stops its shard if all copies are damaged, and two of them at one position.

Trigger: a slot migrates to shard 1. Its three nodes are killed before the next checkpoint, and one bit flips in each
copy of the imported table. It is the same bit on two nodes.

Cause: the replay needs the whole file, and salvageTable takes each bit from the majority of the copies.

--control flips three different bits.
"""

import os

from harness import IS_CONTROL, Connection, compute_slot, run_reproduction, wait_until

KEY, OTHER_KEY = "b", "a"  # On shards 0 and 1.


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(OTHER_KEY, "value")
    connection = Connection(cluster.require_leader(KEY).port)
    connection.run_pipeline([("SET", f"{{{KEY}}}{index}", os.urandom(12000)) for index in range(800)])
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 1)
    cluster.require_tool("verify")
    nodes = cluster.shards[1]
    for node in nodes:
        node.stop_process()
    for index, node in enumerate(nodes):
        table = max((node.directory / "store").glob("*.sst"), key=lambda path: path.stat().st_size)
        with table.open("r+b") as file:
            offset = table.stat().st_size * (index + 1 if IS_CONTROL else max(index, 1)) // 4
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)
    for node in nodes:
        node.start_process()

    def is_repaired():
        for node in nodes:
            node.start_process()
        return cluster.run_tool("verify", timeout_seconds=10)[0] == 0

    if wait_until(is_repaired, 40, 1):
        return []
    errors = [line[-250:] for line in nodes[0].read_log().splitlines() if "level=INFO" not in line]
    restart_counts = [node.read_log().count("restarting after") for node in nodes]
    return [
        f"verify fails after 40 s: {cluster.get_status()['warnings']}",
        f"another slot of the shard is served: {cluster.find_leader(OTHER_KEY, nodes, 5) is not None}",
        f"restarts: {restart_counts}",
        f"log: {errors[-2:]}",
    ]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
