"""An admitted migration to an idle shard rolls back for lack of disk space.

Trigger: a shard with 130 MiB on disks of 700 MiB imports 175 MiB at 10 MB/s. No client writes meanwhile.

--control uses disks of 1,200 MiB.
"""

import os
import time

from harness import IS_CONTROL, Connection, compute_slot, require_setup, run_reproduction, wait_until


def write_mebibyte(cluster, tag, batch_index):
    commands = [("SET", f"{{{tag}}}{batch_index * 64 + index}", os.urandom(16 << 10)) for index in range(64)]
    is_written = wait_until(
        lambda: set(Connection(cluster.require_leader(tag).port).run_pipeline(commands)) == {"OK"}, 60
    )
    require_setup(is_written, "SET failed")


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=1200m" if IS_CONTROL or node in cluster.shards[0] else "size=700m")
    cluster.start_cluster()
    cluster.write_key("key", os.urandom(30_000_000))
    for tag, batch_count in (("key", 100), ("b", 175)):
        for batch_index in range(batch_count):
            write_mebibyte(cluster, tag, batch_index)
    time.sleep(5)
    cluster.require_tool("import-limit", "--shard", 1, "--bytes-per-second", "10MB")
    exit_code, output = cluster.run_tool("migrate", "--slots", compute_slot("b"), "--to", 1, timeout_seconds=60)
    print(output)
    return [output.splitlines()[-1]] if exit_code and "rolled back" in output and "disk" in output else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
