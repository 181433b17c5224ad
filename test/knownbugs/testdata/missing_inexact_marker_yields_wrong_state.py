"""If both copies of an inexact interval's markers are missing, a restore returns writes from after its time.

Promise: docs/design/change-log.md, "A missing or damaged object never yields a wrong state, only a refused time";
docs/archive.md, "A file that another program deletes is a gap too", and "none that was sent after it".
Trigger: two of three replicas return after 10 s, one with a wrong clock, which makes the following times inexact. Later
another program deletes the markers of that interval in both inexact and spans. --control keeps them.
Cause: nothing refers to a marker, so neither listInexactMarkers nor FindLosses in internal/node/changelog notices its
absence. The segments omit the interval's record, which is in storage.MetadataSlot.
"""

import time

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until
from leads_support import (
    ARCHIVE_DIRECTORY,
    WallClock,
    format_time,
    read_key,
    restore_to_time,
    start_archive,
    wait_until_archived,
)


def reproduce(cluster):
    clock = WallClock("wrong", cluster.nodes[:1])
    cluster.start_cluster()
    cluster.write_key("wallet", "before")
    start_archive(cluster)
    for node in cluster.nodes:
        node.stop_process()
    clock.set_offset(3600)
    time.sleep(10)
    for node in cluster.nodes[:2]:
        node.start_process()
    cluster.require_leader("wallet")
    restored_time = time.time()
    time.sleep(2)
    cluster.write_key("wallet", "after")
    clock.set_offset(0)
    cluster.nodes[2].start_process()
    require_setup(wait_until(lambda: wait_until_archived(cluster, time.time(), 8), 90), "the times stay inexact")

    markers = require_setup(list(ARCHIVE_DIRECTORY.glob("*/*.timeline-*")), "the archive has no inexact interval")
    if not IS_CONTROL:
        for marker in markers:
            marker.unlink()
    exit_code, output = restore_to_time(cluster, restored_time, "--replace")
    print(output.splitlines()[-1])
    if exit_code != 0 or read_key(cluster, "wallet") == b"before":
        return []
    return [f"a successful restore to {format_time(restored_time)} has a write that was sent 2 s after that time"]


run_reproduction(reproduce)
