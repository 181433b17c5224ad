"""A shard whose stores each have an overwritten checkpoint record stays down, although all its keys are intact.

Cause: only that record holds the log index of a store. A salvage corrects only one bit per block of it.

--control flips one bit of each record.
"""

import random
import signal

from harness import IS_CONTROL, MIB, require_setup, run_reproduction, wait_until

CHECKPOINT_KEY = b"\xff\xfe"


def reproduce(cluster):
    cluster.start_cluster()
    # With a complete Raft log, a replica would not need its store.
    for index in range(400):
        cluster.write_key(f"key:{index % 20}", random.randbytes(MIB))

    def stop_after_checkpoint():
        """Returns the newest table of each store, if all of those hold only the checkpoint record."""
        for node in cluster.nodes:
            node.start_process()
        cluster.write_key("key:0", "last")
        require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not become healthy")
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)
        paths = [max((node.directory / "store").glob("*.sst")) for node in cluster.nodes]
        return all(CHECKPOINT_KEY in path.read_bytes()[:16] for path in paths) and paths

    for path in require_setup(wait_until(stop_after_checkpoint, 60), "a compaction has followed each checkpoint"):
        contents = bytearray(path.read_bytes())
        if IS_CONTROL:
            contents[20] ^= 4
        else:
            contents[20:28] = b"damaged!"
        path.write_bytes(contents)
    for node in cluster.nodes:
        node.start_process()
    if not (leader := cluster.find_leader("key:0")):
        return ["no node serves the shard 30 s after each checkpoint record changed"]
    return [] if leader.run_command("GET", "key:0") == b"last" else ["key:0 has an earlier value"]


if __name__ == "__main__":
    run_reproduction(reproduce)
