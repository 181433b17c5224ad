"""A shard whose stores each have a damaged MANIFEST stays down, although all its tables are intact.

Cause: a salvage must open the damaged store, which needs its MANIFEST. It corrects only one bit per record.

--control leaves one store intact.
"""

import random
import signal

from harness import IS_CONTROL, MIB, require_setup, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    # With a complete Raft log, a replica would not need its store.
    for index in range(400):
        cluster.write_key(f"key:{index % 20}", random.randbytes(MIB))
    for node in cluster.nodes:
        node.stop_process(signal.SIGTERM)
    for node in cluster.nodes[1:] if IS_CONTROL else cluster.nodes:
        for path in require_setup(list((node.directory / "store").glob("MANIFEST-*")), "the store has no MANIFEST"):
            contents = bytearray(path.read_bytes())
            contents[20:28] = b"damaged!"
            path.write_bytes(contents)
    for node in cluster.nodes:
        node.start_process()
    return (
        [] if cluster.find_leader("key:0") else ["no node serves the shard 30 s after 8 bytes of each MANIFEST changed"]
    )


if __name__ == "__main__":
    run_reproduction(reproduce)
