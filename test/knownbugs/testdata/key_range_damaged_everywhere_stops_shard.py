"""A shard stays down if one key range is unreadable in all its stores, although most keys are intact.

Cause: no replica or log has the keys of that range, and a salvage never serves a state that lacks keys.

--control leaves one store intact.
"""

import random
import signal

from harness import IS_CONTROL, MIB, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    damaged_value = random.randbytes(1000)
    cluster.write_key("damaged", damaged_value)
    # With a complete Raft log, a replica would not need its store.
    for index in range(400):
        cluster.write_key(f"key:{index % 20}", random.randbytes(MIB))
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
    pattern = damaged_value[400:432]
    for node in cluster.nodes[IS_CONTROL:]:
        paths = [path for path in (node.directory / "store").glob("*.sst") if pattern in path.read_bytes()]
        for path in require_setup(paths, "no table has the value"):
            path.write_bytes(path.read_bytes().replace(pattern, bytes(len(pattern))))
    for node in cluster.nodes:
        node.start_process()

    def read_damaged_key():
        try:
            leader = cluster.find_leader("key:0", timeout_seconds=1)
            return leader and leader.run_command("GET", "damaged") == damaged_value
        except OSError:
            return False

    wait_until(read_damaged_key, 15)
    return [] if cluster.find_leader("key:0", timeout_seconds=5) else ["no node serves the intact keys"]


run_reproduction(reproduce, controller_count=1)
