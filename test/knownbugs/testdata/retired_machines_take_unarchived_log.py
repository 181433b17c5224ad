"""The documented removal of a shard and its machines discards the log that the archive lacks, and no command mentions
it.

Promise: docs/design/change-log.md, "Removal of a shard: Its replicas stay until its last span is archived, for up to an
hour"; docs/archive.md, "Each replica keeps the missing part of its log ... and the shard catches up later", and
'archive status' shows the gaps.
Trigger: while the archive directory is absent, the steps of docs/rebalancing.md: 'shard drain', 'shard remove',
'machine drain', 'ok-to-stop', and the stop of the drained machines. --control leaves their nodes running.
Cause: the controllers drop the shard at once, and only its own nodes wait (checkArchived in
internal/migration/driver/archive.go). So 'shard remove', 'machine drain' and 'ok-to-stop' succeed while those nodes
hold the only copy of its last span. collectShardReports in internal/operator/backup/archiving.go asks only the
controllers' shards, so the gap is never counted.
"""

import signal
import threading
import time

from archive_support import ARCHIVE_DIRECTORY, get_archive_status, restore_to_time, start_archive, wait_until_archived
from harness import IS_CONTROL, compute_slot, require_setup, run_reproduction, wait_until

MAX_OUTAGE_SECONDS = 45
KEY = "key"
MACHINES = [f"retired-{index}" for index in range(3)]


def retire_shard(cluster):
    """Stops the nodes of shard 1 only if every command has succeeded."""
    for arguments in [
        ("shard", "drain", 1, "--by", "slots"),
        ("shard", "remove", 1),
        ("machine", "drain", *MACHINES),
        ("ok-to-stop", *(node.address for node in cluster.shards[1])),
    ]:
        exit_code, output = cluster.run_tool(*arguments)
        print(arguments, exit_code, output.splitlines()[:1])
        if exit_code != 0:
            return
    for node in [] if IS_CONTROL else cluster.shards[1]:
        node.stop_process(signal.SIGTERM)


def reproduce(cluster):
    for node, machine in zip(cluster.shards[1], MACHINES, strict=False):
        node.command[node.command.index("--machine") + 1] = machine
    cluster.start_cluster()
    require_setup(compute_slot(KEY) >= 8192, f"{KEY} is not on shard 1")
    start_archive(cluster)
    absent_directory = ARCHIVE_DIRECTORY.with_suffix(".absent")
    ARCHIVE_DIRECTORY.rename(absent_directory)
    cluster.write_key(KEY, "100")
    restored_time = time.time()
    # The outage also ends if a command waits for the archive.
    retirement = threading.Thread(target=retire_shard, args=(cluster,))
    retirement.start()
    retirement.join(MAX_OUTAGE_SECONDS)
    absent_directory.rename(ARCHIVE_DIRECTORY)
    retirement.join()
    wait_until_archived(cluster)
    if wait_until(lambda: restore_to_time(cluster, restored_time, "--dry-run")[0] == 0, 20, 2):
        return []
    status_code, report = get_archive_status(cluster)
    gap_count = sum(shard["gap_count"] for shard in report["shards"])
    output = restore_to_time(cluster, restored_time, "--dry-run")[1]
    return [f"'archive status' exits with {status_code} and counts {gap_count} gaps, but a restore fails: {output}"]


run_reproduction(reproduce, shard_count=2)
