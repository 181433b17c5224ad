"""One read of the archive that never returns ends all pruning until the next change of leader, without a warning.

Promise: docs/archive.md, "The cluster prunes what is older than --retention".
Trigger: one open blocks forever, as on a network file system that has hung and was then unmounted lazily and mounted
again. A FIFO in place of horizon.json for some seconds causes that. --control removes the file for as long instead.
Cause: runPruner in internal/node/archiver/pruner.go and runAudits in audit.go pass the context of the leader term to
the object store, without the timeout that segments and bases have. They record no failure, so neither status command
reports it.
"""

import os
import time

from archive_support import ARCHIVE_DIRECTORY, get_archive_status, list_restorable_ranges, start_archive
from harness import IS_CONTROL, require_setup, run_reproduction, wait_until

RETENTION_SECONDS, TIMEOUT_SECONDS = 8, 90


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster, "--retention", f"{RETENTION_SECONDS}s")
    horizon_path, saved_path = ARCHIVE_DIRECTORY / "horizon.json", ARCHIVE_DIRECTORY.with_name("horizon.saved")
    require_setup(wait_until(horizon_path.exists, 60), "the pruner wrote no horizon")
    horizon_path.rename(saved_path)
    if not IS_CONTROL:
        os.mkfifo(horizon_path)
    time.sleep(RETENTION_SECONDS / 2)
    saved_path.rename(horizon_path)
    recovered_at = time.time()
    if wait_until(lambda: list_restorable_ranges(cluster)[0][0] > recovered_at, TIMEOUT_SECONDS, 2):
        return []
    base_count = len(list(ARCHIVE_DIRECTORY.glob("bases/*.json")))
    return [
        f"nothing was pruned for {TIMEOUT_SECONDS} s with a retention of {RETENTION_SECONDS} s, and "
        f"{base_count} bases remain; "
        f"'archive status' exits with {get_archive_status(cluster)[0]}, and the warnings are "
        f"{cluster.get_status()['warnings']}"
    ]


run_reproduction(reproduce)
