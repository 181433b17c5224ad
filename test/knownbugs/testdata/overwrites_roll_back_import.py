"""Overwrites on a migration's destination take its spare space, so a migration whose data fits rolls back.

Trigger: a shard imports 20 MiB in 80 s, while a client overwrites 150 MiB on disks of 600 MiB, which is below the
documented size.

Cause: overwritten values are not compacted during an import (internal/storage/garbage.go). The compaction would also
copy the imported tables, which the staging directory keeps, and the store does not know how much more will arrive.

--control stops the overwrites when the migration starts.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Connection, compute_slot, require_setup, run_reproduction, wait_until

VALUE_BYTES, BYTES_PER_SECOND = 16 << 10, 20 * MIB
BATCH_LENGTH = MIB // VALUE_BYTES
MOVING_TAG, RESIDENT_TAG = "b", "key"


def write_batch(cluster, tag, indexes, timeout_seconds):
    commands = [("SET", f"{{{tag}}}{index}", os.urandom(VALUE_BYTES)) for index in indexes]
    return wait_until(
        lambda: set(Connection(cluster.require_leader(tag).port).run_pipeline(commands)) == {"OK"}, timeout_seconds
    )


def reproduce(cluster):
    for node in cluster.shards[1]:
        node.mount_disk("size=600m")
    cluster.start_cluster()
    for first_index in range(0, 20 * BATCH_LENGTH, BATCH_LENGTH):
        indexes = range(first_index, first_index + BATCH_LENGTH)
        require_setup(write_batch(cluster, MOVING_TAG, indexes, 90), "the load failed")
    cluster.require_tool("import-limit", "--shard", 1, "--bytes-per-second", "250KB")
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(cluster.run_tool, "migrate", "--slots", compute_slot(MOVING_TAG), "--to", 1)
        while not IS_CONTROL and not migration.done():
            write_batch(cluster, RESIDENT_TAG, random.sample(range(150 * BATCH_LENGTH), BATCH_LENGTH), 1)
            time.sleep(MIB / BYTES_PER_SECOND)
    _, output = migration.result()
    print(last_line := output.splitlines()[-1])
    return [last_line] if "not enough disk space" in output else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
