"""A segment that is being written while the archive's file system is unmounted goes to the bare mount point, and counts
as archived.

Promise: docs/archive.md, "Each replica keeps the missing part of its log ... and the shard catches up later", and
'archive status' "shows the restorable times"; docs/design/change-log.md, "A node writes only where it reads"
archive.id.
Trigger: a plain umount of the archive for one second, between a replica's read of archive.id and its write of the
segment. inotify only selects that moment, which lasts as long as the compression of the segment. --control unmounts
between two segments.
Cause: serveWriteSegment in internal/node/archiver/segment_writer.go checks archive.id only before the write, and Put in
internal/base/objectstore/directory.go resolves the path again, and creates log/SPAN/HOUR in the empty mount point. The
leader commits the progress, so no later time of the shard is restorable until the audit, up to 30 minutes later, starts
a new timeline.
"""

import ctypes
import os
import subprocess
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
from harness import IS_CONTROL, WORK_DIRECTORY, require_setup, run_reproduction

IN_CLOSE_NOWRITE = 0x10
MAX_UNMOUNT_COUNT = 8
VOLUME_DIRECTORY = WORK_DIRECTORY / "volume"
libc = ctypes.CDLL(None)


def mount_volume():
    subprocess.run(["mount", "--bind", VOLUME_DIRECTORY, ARCHIVE_DIRECTORY], check=True)


def unmount_after_id_read(cluster):
    """Writes one full segment, and unmounts the volume for one second. Returns the files that the mount point has
    got."""
    watcher = libc.inotify_init()
    libc.inotify_add_watch(watcher, bytes(VOLUME_DIRECTORY / "archive.id"), IN_CLOSE_NOWRITE)
    writer = threading.Thread(target=write_random_values, args=(cluster, "filler", 9))
    writer.start()
    os.read(watcher, 4096)
    if IS_CONTROL:
        time.sleep(1)
    is_unmounted = libc.umount(bytes(ARCHIVE_DIRECTORY)) == 0
    time.sleep(1)
    os.close(watcher)
    writer.join()
    if not is_unmounted:
        return []
    stray_paths = [path for path in ARCHIVE_DIRECTORY.rglob("*") if path.is_file()]
    mount_volume()
    return stray_paths


def reproduce(cluster):
    VOLUME_DIRECTORY.mkdir()
    ARCHIVE_DIRECTORY.mkdir()
    mount_volume()
    cluster.start_cluster()
    start_archive(cluster)
    # The first audit of a leader is 10 s after its start, and the second one 30 minutes later.
    time.sleep(11)
    for unmount_count in range(1, MAX_UNMOUNT_COUNT + 1):
        wait_until_archived(cluster)
        stray_paths = unmount_after_id_read(cluster)
        print(f"after unmount {unmount_count}, the mount point holds {list(map(str, stray_paths))}")
        if any(path.suffix == ".segment" for path in stray_paths):
            break
    wait_until_archived(cluster)
    cluster.write_key("wallet", "100")
    restored_time = time.time()
    ranges = wait_until_archived(cluster)
    status_code, report = get_archive_status(cluster)
    exit_code, output = restore_to_time(cluster, restored_time, "--dry-run")
    require_setup(exit_code is not None, output)
    if exit_code == 0:
        return []
    return [
        f"'archive status' exits with {status_code}, counts {report['shards'][0].get('gap_count', 0)} gaps and lists "
        f"{[tuple(map(format_time, time_range)) for time_range in ranges]}, but a restore to "
        f"{format_time(restored_time)} fails: {output}"
    ]


run_reproduction(reproduce)
