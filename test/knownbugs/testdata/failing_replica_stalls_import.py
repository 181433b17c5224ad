"""`import live` asks the same replica for a snapshot forever, although another replica of that primary could send one.

Promise: docs/import.md: "The importer follows one replica of each primary, and waits while it reaches none", and it
"continues by itself after broken connections".

Trigger: a primary has two replicas. The first saves snapshots to its disk, which is full. The control leaves it space.

Cause: selectReplica in internal/operator/importer/link_target.go returns the first replica whose INFO is acceptable,
and has no record of the replica whose snapshot has just failed.
"""

import contextlib
import subprocess

from harness import IS_CONTROL, MIB, WORK_DIRECTORY, run_reproduction, wait_until
from import_support import Importer, SourceServer, remove_progress

TIMEOUT_SECONDS = 60


def reproduce(cluster):
    cluster.start_cluster()
    disk_directory = WORK_DIRECTORY / "source-7001"
    disk_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", disk_directory], check=True)
    primary, replicas = SourceServer(7000), []
    for port in (7001, 7002):
        replicas.append(SourceServer(port, "--replicaof", "127.0.0.1", primary.port, "--repl-diskless-sync", "no"))
        replicas[-1].wait_for_link()
    primary.run_pipeline([("SET", f"key:{index}", index) for index in range(10000)] + [("WAIT", 2, 10000)])
    if not IS_CONTROL:
        with contextlib.suppress(OSError):
            (disk_directory / "filler").write_bytes(bytes(8 * MIB))
    importer = Importer(cluster, [primary, *replicas])
    if wait_until(lambda: "following" in importer.read_log(), TIMEOUT_SECONDS):
        return []
    print(remove_progress(importer.read_log())[-600:])
    counts = [int(replica.run_command("INFO", "stats").split(b"sync_full:")[1].split()[0]) for replica in replicas]
    return [
        f"no snapshot after {TIMEOUT_SECONDS} s: {counts[0]} requests to the full replica, {counts[1]} to the "
        "healthy one"
    ]


run_reproduction(reproduce)
