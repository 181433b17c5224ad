"""During an outage of the archive, the tables of past migrations take all spare disk space, and further migrations
fail.

Promise: docs/archive.md, "Each replica keeps the missing part of its log, up to half of its spare disk space".
Trigger: while the archive directory is absent, a slot of 60 MiB moves back and forth between two shards with disks of
700 MiB.
--control leaves the archive reachable.
Cause: the staged tables of an import stay until the log is truncated past it (internal/migration/staging/sweep.go),
which the archive prevents. limitRetainedLog in internal/node/archiver/archiver.go counts only the log's own bytes, and
always keeps 16 MiB of them.
"""

import os
import time

from archive_support import ARCHIVE_DIRECTORY, start_archive, wait_until_archived, write_random_values
from harness import IS_CONTROL, MIB, compute_slot, run_reproduction, wait_until

MIGRATION_COUNT, SLOT_MIB = 16, 60


def migrate_slot(cluster, shard_id):
    return cluster.run_tool("migrate", "--slots", compute_slot("key"), "--to", shard_id, "--observe", "0s")


def measure_free_mib(node):
    stats = os.statvfs(node.directory)
    return stats.f_bavail * stats.f_frsize // MIB


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=700m")
    cluster.start_cluster()
    write_random_values(cluster, "key", SLOT_MIB)
    start_archive(cluster, "--retention", "10s")
    wait_until_archived(cluster)
    if not IS_CONTROL:
        ARCHIVE_DIRECTORY.rename(ARCHIVE_DIRECTORY.with_suffix(".absent"))
    for index in range(MIGRATION_COUNT):
        # The retries leave a shard the time to free its space.
        if not wait_until(lambda index=index: migrate_slot(cluster, index % 2)[0] == 0, 30, 10):
            exit_code, output = migrate_slot(cluster, index % 2)
            if exit_code != 0:
                free_mib = measure_free_mib(cluster.shards[index % 2][0])
                return [
                    f"a shard without keys has {free_mib} of 700 MiB free after {index} migrations: "
                    f"{output.splitlines()[-1]}"
                ]
        print(index, [measure_free_mib(node) for node in cluster.nodes])
        time.sleep(1)
    return []


run_reproduction(reproduce, shard_count=2)
