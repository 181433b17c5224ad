"""One flipped bit in horizon.json makes every past and future time of an archive unrestorable, and the documented
remedy fails.

Promise: docs/archive.md, "A restore or its --dry-run finds every missing or damaged file; archive stop and archive
start then take a new base", and "archive start ... returns once that is restorable".
Trigger: one bit of horizon.json flips. --control flips a bit of a segment instead.
Cause: Refresh in internal/node/changelog/reader.go skips damaged spans, bases and heads, but fails on a damaged
horizon. pruneArchive in internal/node/archiver/pruner.go, the only writer of that file, calls Refresh first, so nothing
ever replaces it.
"""

import time

from archive_support import ARCHIVE_DIRECTORY, restore_to_time, start_archive, wait_until_archived
from harness import IS_CONTROL, require_setup, run_reproduction, wait_until


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[-3] ^= 1
    path.write_bytes(content)


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster)
    cluster.write_key("wallet", "100")
    wait_until_archived(cluster)
    horizon_path = ARCHIVE_DIRECTORY / "horizon.json"
    require_setup(wait_until(horizon_path.exists, 60), "the pruner wrote no horizon")
    flip_bit(next(ARCHIVE_DIRECTORY.glob("log/*/*/*.segment")) if IS_CONTROL else horizon_path)
    print("dry run:", restore_to_time(cluster, time.time(), "--dry-run"))
    print("stop:", cluster.run_tool("archive", "stop"))
    print("start:", cluster.run_tool("archive", "start", "--dir", ARCHIVE_DIRECTORY, "--stall-timeout", "20s"))
    exit_code, output = restore_to_time(cluster, time.time(), "--dry-run")
    return (
        [f"after 'archive stop' and 'archive start', the present is not restorable: {output}"] if exit_code != 0 else []
    )


run_reproduction(reproduce)
