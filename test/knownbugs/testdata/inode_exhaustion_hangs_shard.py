"""A shard whose file systems have no free inodes can hang, reads included.

Cause: no inodes are reserved, so the writes that arrive before a checkpoint has failed twice can stop the apply.

--control uses up no inodes.
"""

import contextlib
import os
import time

from harness import IS_CONTROL, Connection, run_reproduction, wait_until

INODE_COUNT = 200


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk(f"size=4g,nr_inodes={INODE_COUNT}")
    cluster.start_cluster()
    cluster.write_key("key", "value")
    connection = Connection(cluster.require_leader().port, 10)
    time.sleep(3)
    for node in cluster.nodes:
        with contextlib.suppress(OSError):
            for index in range(0 if IS_CONTROL else INODE_COUNT):
                (node.directory / f"file{index}").touch()
    with contextlib.suppress(OSError):
        for start in range(0, 40_000, 100):
            connection.run_pipeline([("SET", f"key{start + index}", os.urandom(2000)) for index in range(100)])

    def is_key_readable(node):
        return wait_until(lambda: Connection(node.port, 3).run_command("GET", "key") == b"value", 0.1)

    return [] if wait_until(lambda: any(map(is_key_readable, cluster.nodes)), 30) else ["GET has failed for 30 s"]


if __name__ == "__main__":
    run_reproduction(reproduce)
