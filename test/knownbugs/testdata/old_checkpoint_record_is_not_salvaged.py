"""A shard stays down if the checkpoint record that 0.5.0 wrote is overwritten in each store.

Cause: only that record holds the log index of such a store. See journal/bugs/storage/salvage-of-damaged-records.md.

--control flips one bit of each record.
"""

import os
import random
import signal
from pathlib import Path

from harness import IS_CONTROL, MIB, Cluster, Connection, require_setup, run_reproduction, wait_until
from stress_support import mount_memory_disk
from upgrade_support import CURRENT_BINARY, restart_process, start_release

CHECKPOINT_KEY, OBSERVED_SECONDS = b"\xff\xfe", 15


def reproduce(cluster: Cluster) -> list[str]:
    mount_memory_disk("2g")
    start_release(cluster, Path(os.environ["SLOTKV_0_5_BINARY"]))
    # With a complete Raft log, a replica would not need its store.
    connection = Connection(cluster.require_leader().port)
    value = random.randbytes(MIB)
    for index in range(400):
        if connection.run_command("SET", f"key:{index % 20}", value) != "OK":
            cluster.write_key(f"key:{index % 20}", value)

    def stop_after_checkpoint() -> list[Path]:
        """Returns the newest table of each store, if all of those hold only the checkpoint record."""
        for node in cluster.nodes:
            node.start_process()
        cluster.write_key("key:0", "last")
        for node in cluster.nodes:
            node.stop_process(signal.SIGTERM)
        paths = [max((node.directory / "store").glob("*.sst")) for node in cluster.nodes]
        return paths if all(CHECKPOINT_KEY in path.read_bytes()[:16] for path in paths) else []

    for path in require_setup(wait_until(stop_after_checkpoint, 120), "a compaction has followed each checkpoint"):
        contents = bytearray(path.read_bytes())
        if IS_CONTROL:
            contents[20] ^= 4
        else:
            contents[20:28] = b"damaged!"
        path.write_bytes(contents)
    for process in cluster.controllers + cluster.nodes:
        restart_process(process, CURRENT_BINARY)
    if cluster.find_leader("key:0", timeout_seconds=OBSERVED_SECONDS):
        return []
    return [f"no node serves the shard {OBSERVED_SECONDS} s after each checkpoint record changed"]


run_reproduction(reproduce, controller_count=1)
