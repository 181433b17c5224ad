"""`archive status` lists a time whose segment is damaged, and its restore fails.

Trigger: a segment is truncated. --control leaves it intact.
Cause: an audit lists the files of the archive, and reads none of them.
"""

import time

from harness import IS_CONTROL, require_setup, run_reproduction
from leads_support import ARCHIVE_DIRECTORY, format_time, restore_to_time, start_archive, wait_until_archived


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster)
    cluster.write_key("wallet", "value")
    restored_time = time.time()
    require_setup(wait_until_archived(cluster, restored_time), "the time was not archived")
    for segment in require_setup(list(ARCHIVE_DIRECTORY.glob("log/*/*/*.segment")), "the archive has no segment"):
        if not IS_CONTROL:
            segment.write_bytes(segment.read_bytes()[:-1])
    is_listed = wait_until_archived(cluster, restored_time, 3)
    exit_code, output = restore_to_time(cluster, restored_time, "--replace")
    return [f"{format_time(restored_time)} is listed, but: {output[-300:]}"] if is_listed and exit_code != 0 else []


run_reproduction(reproduce)
