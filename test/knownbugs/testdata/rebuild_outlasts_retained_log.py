"""A rebuild must finish although the writes during its transfer exceed the log that the leader can retain.

Trigger: an emptied replica receives 120 MiB over a link of 20 MiB/s, beside 14 MiB/s of writes. --disk-reserve leaves
the leader so little space that it retains about 50 MiB of log.

--control has the default reserve, which shows that the link suffices for the writes.
"""

import os
import shutil
import threading
import time

from core_support import start_limited_link
from harness import IS_CONTROL, MIB, Connection, require_setup, run_reproduction, wait_until

DATA_MIB, LINK_BYTES_PER_SECOND, WRITE_BYTES_PER_SECOND = 120, 20 * MIB, 14 * MIB
VALUE_BYTES, PROXY_PORT, MAX_SNAPSHOT_COUNT = MIB // 4, 25000, 3


def write_steadily(cluster):
    value, due_at = os.urandom(VALUE_BYTES), time.monotonic()
    while True:
        connection = Connection(cluster.require_leader().port)
        while connection.run_command("SET", "key", value) == "OK":
            due_at = max(due_at + VALUE_BYTES / WRITE_BYTES_PER_SECOND, time.monotonic() - 1)
            time.sleep(max(due_at - time.monotonic(), 0))
        connection.close()


def reproduce(cluster):
    *voters, rebuilt = cluster.nodes
    for node in voters:
        node.mount_disk("size=700m")
        node.command += [] if IS_CONTROL else ["--disk-reserve", "440MiB"]
    rebuilt.command += ["--peer-advertise", f"127.0.0.1:{PROXY_PORT}"]
    start_limited_link(PROXY_PORT, rebuilt.port + 1000, LINK_BYTES_PER_SECOND)
    cluster.start_cluster()
    rebuilt.stop_process()
    shutil.rmtree(rebuilt.directory)
    for index in range(DATA_MIB * MIB // VALUE_BYTES):
        cluster.write_key(f"key{index}", os.urandom(VALUE_BYTES))
    threading.Thread(target=write_steadily, args=(cluster,), daemon=True).start()
    rebuilt.start_process()

    def count_snapshots():
        return rebuilt.read_log().count("installed a snapshot")

    def has_vote():
        return "joined the group as a learner" in rebuilt.read_log() and cluster.is_healthy()

    require_setup(wait_until(lambda: count_snapshots() > MAX_SNAPSHOT_COUNT or has_vote(), 150, 1), "no snapshots")
    print(summary := f"the replica has installed {count_snapshots()} snapshots")
    return [f"{summary}, and has no vote"] if count_snapshots() > MAX_SNAPSHOT_COUNT else []


if __name__ == "__main__":
    run_reproduction(reproduce)
