"""A rebuild must not start again from its first byte if its leader hands over.

The snapshot of the next leader would have another index and other tables, so the former leader completes its own.

--control leaves the leader unchanged.
"""

import shutil

from core_support import load_random_values, start_proxy
from harness import IS_CONTROL, MIB, require_setup, run_reproduction, wait_until
from leads_support import move_leader

DATA_BYTES, LINK_BYTES_PER_SECOND, PROXY_PORT = 120 * MIB, 10 * MIB, 25000


def reproduce(cluster):
    *voters, rebuilt = cluster.nodes
    transferred_bytes = 0

    def compute_delay(byte_count):
        nonlocal transferred_bytes
        transferred_bytes += byte_count
        return byte_count / LINK_BYTES_PER_SECOND

    rebuilt.command += ["--peer-advertise", f"127.0.0.1:{PROXY_PORT}"]
    start_proxy(PROXY_PORT, rebuilt.port + 1000, compute_delay)
    cluster.start_cluster()
    rebuilt.stop_process()
    shutil.rmtree(rebuilt.directory)
    load_random_values(cluster, "key", DATA_BYTES, MIB // 4)
    leader = cluster.require_leader()
    rebuilt.start_process()
    require_setup(wait_until(lambda: transferred_bytes > DATA_BYTES // 2, 60), "the rebuild did not start")
    if not IS_CONTROL:
        move_leader(cluster, 0, "key", next(node for node in voters if node is not leader))
    require_setup(wait_until(lambda: "installed a snapshot" in rebuilt.read_log(), 60), "the rebuild did not end")
    print(summary := f"the rebuild of {DATA_BYTES // MIB} MiB transferred {transferred_bytes // MIB} MiB")
    return [summary] if transferred_bytes > 1.4 * DATA_BYTES else []


run_reproduction(reproduce, controller_count=1)
