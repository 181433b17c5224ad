"""A replica with a damaged store never receives its snapshot while the third replica is down.

Promise: a shard works while two replicas run, and damaged data on one replica needs no action (docs/recovery.md).

Trigger: a follower with a damaged MANIFEST has been down long enough to need a snapshot, which does not fit beside
store.damaged. The other follower is down. The leader's store is intact.

Cause: removeDamagedReplica (internal/node/store_repair.go) first calls OpenSnapshot, which needs a commit. That commit
needs the replica that waits for the snapshot.

--control keeps the third replica running.
"""

import os
import shutil
import subprocess
import time

from harness import IS_CONTROL, MIB, Connection, require_setup, run_reproduction, wait_until


def resize_disk(node, size_bytes):
    subprocess.run(["mount", "-o", f"remount,size={size_bytes}", node.directory], check=True)


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=900m")
        node.command += ["--disk-reserve", "16MiB"]
    cluster.start_cluster()
    for index in range(200):
        cluster.write_key(f"key:{index}", os.urandom(MIB))
    time.sleep(5)
    leader = cluster.require_leader()
    damaged, third = [node for node in cluster.nodes if node is not leader]
    damaged.stop_process()
    for _ in range(600):  # This truncates the logs.
        cluster.write_key("padding", os.urandom(MIB))
    time.sleep(5)
    for path in (damaged.directory / "store").glob("MANIFEST-*"):
        content = bytearray(path.read_bytes())
        content[20] ^= 1
        path.write_bytes(content)
    resize_disk(damaged, shutil.disk_usage(damaged.directory).used + 60 * MIB)
    if not IS_CONTROL:
        third.stop_process()

    damaged.start_process()
    if wait_until(lambda: "installed a snapshot" in damaged.read_log(), 75):
        cluster.write_key("key", "value")
        return []
    require_setup("keeping the store" in damaged.read_log(), "the replica never asked for the space")
    print(cluster.run_tool("status")[1])
    print(cluster.run_tool("force-recovery", "--accept-data-loss", seed=leader.address))
    reply = wait_until(lambda: Connection(leader.port, 10).run_command("SET", "key", "value"), 1)
    return [] if reply == "OK" else [f"no snapshot was installed within 75 s, and the reply to SET is {reply}"]


if __name__ == "__main__":
    run_reproduction(reproduce, memory="128MiB")
