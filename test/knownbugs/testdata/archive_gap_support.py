"""Code that the scripts on gaps of the archive share."""

import time

from harness import Cluster, require_setup
from leads_support import ARCHIVE_DIRECTORY, start_archive
from reports_support import wait_until_archived

UNMOUNTED_DIRECTORY = ARCHIVE_DIRECTORY.with_suffix(".unmounted")


def start_archive_outage(cluster: Cluster) -> float:
    """Starts the archive and makes it unreachable. Returns a time between two later writes."""
    start_archive(cluster)
    ARCHIVE_DIRECTORY.rename(UNMOUNTED_DIRECTORY)
    cluster.write_key("key", "first")
    time.sleep(0.5)
    outage_time = time.time()
    time.sleep(0.5)
    cluster.write_key("key", "second")
    return outage_time


def check_gap(cluster: Cluster, outage_time: float) -> list[str]:
    """Ends the outage, and returns a violation if the archive reaches the present without outage_time."""
    UNMOUNTED_DIRECTORY.rename(ARCHIVE_DIRECTORY)
    ranges = require_setup(wait_until_archived(cluster, 120), "the archive did not resume")
    is_restorable = any(first <= outage_time <= last for first, last in ranges)
    return [] if is_restorable else ["a time during the outage of the archive is in a gap"]
