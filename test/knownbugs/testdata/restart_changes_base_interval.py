"""A later 'archive start' at the same location shortens the base interval to the retention.

Promise: docs/archive.md, 'archive stop' "deletes nothing, and a later start at the same location keeps the periods".
Trigger: a start with --retention 1h --base-interval 24h, a stop, and a start without periods. --control uses
--retention 48h.
Cause: StartArchive in internal/operator/backup/archiving.go limits the base interval to the retention whenever the flag
is absent, even if the value is that of an earlier start. It also stores the limited value, so after --retention 1h and
then --retention 720h, neither with
--base-interval, the archive keeps 720 hourly copies of the data instead of 30 daily ones.
"""

from archive_support import get_archive_status, start_archive
from harness import IS_CONTROL, run_reproduction


def get_periods(cluster):
    report = get_archive_status(cluster)[1]
    return report["retention_seconds"], report["base_interval_seconds"]


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster, "--retention", "48h" if IS_CONTROL else "1h", "--base-interval", "24h")
    expected = get_periods(cluster)
    cluster.require_tool("archive", "stop")
    start_archive(cluster)
    actual = get_periods(cluster)
    return [] if actual == expected else [f"the retention and the base interval are {actual} s, expected {expected}"]


run_reproduction(reproduce)
