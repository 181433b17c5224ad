"""Moving a shard to other machines during an outage of the archive discards the log that the archive lacks.

Promise: docs/archive.md, "Each replica keeps the missing part of its log, up to half of its spare disk space or 2
million log entries, and the shard catches up later. Beyond that, or after force-recovery, the archive has a gap".
docs/design/change-log.md, "Rebuild of a replica: Another replica writes until the archive has passed its snapshot".
Trigger: 'slotkv machine drain' of the shard's three machines while the archive directory is absent, with a backlog of
one write.
--control drains only two machines.
Cause: a new replica starts at a snapshot, and nothing keeps the last replica that has the unarchived entries in the
group. internal/migration/driver/archive.go (checkArchived) guards only the removal of a shard. So requestSegment in
internal/node/archiver/coordinator.go returns errLogLost, and the shard starts a new timeline.
"""

import threading
import time

from archive_support import (
    ARCHIVE_DIRECTORY,
    format_time,
    get_archive_status,
    restore_to_time,
    start_archive,
    wait_until_archived,
    write_random_values,
)
from harness import IS_CONTROL, run_reproduction

MAX_OUTAGE_SECONDS = 40


def reproduce(cluster):
    for index in range(3):
        cluster.add_node(f"new-machine-{index}")
    cluster.start_cluster()
    # A truncated log makes the leader send a snapshot to each new replica.
    write_random_values(cluster, "filler", 150)
    start_archive(cluster)
    wait_until_archived(cluster)
    absent_directory = ARCHIVE_DIRECTORY.with_suffix(".absent")
    ARCHIVE_DIRECTORY.rename(absent_directory)
    cluster.write_key("wallet", "100")
    restored_time = time.time()
    machines = [f"machine-{index}" for index in range(2 if IS_CONTROL else 3)]
    # The outage also ends if the drain waits for the archive.
    drain = threading.Thread(target=lambda: print("drain:", cluster.run_tool("machine", "drain", *machines)[0]))
    drain.start()
    drain.join(MAX_OUTAGE_SECONDS)
    absent_directory.rename(ARCHIVE_DIRECTORY)
    print(f"the outage lasted {time.time() - restored_time:.1f} s")
    drain.join()
    ranges = wait_until_archived(cluster, 90)
    print([(format_time(first), format_time(last)) for first, last in ranges], get_archive_status(cluster)[1]["shards"])
    exit_code, output = restore_to_time(cluster, restored_time, "--dry-run")
    return [f"the restore to a time before the drain failed: {output}"] if exit_code != 0 else []


run_reproduction(reproduce)
