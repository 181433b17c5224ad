"""A dry run of a restore to a time takes a serving node far beyond --memory.

Promise: docs/design/storage.md, "--memory bounds the resident size of the whole node"; docs/design/change-log.md,
ReadPart "holds 32 MiB of changes at a time"; docs/sizing.md, "All budgets must fit in the machine or container".
Trigger: the log has a small segment, and then a burst of 240 MB in values of 60 KB. --control takes a new base before
the dry run.
Cause: ReadChanges in internal/node/changelog/changes.go derives the number of concurrent fetches from the size of the
last finished one. After a small segment it starts 32 fetches, each of which allocates up to a whole segment of 8 MiB or
more, against a fetchBudgetBytes of 4 MiB. A node runs three such jobs at once, and none is charged to its budget.
"""

import os
import time

from archive_support import require_replies, restore_to_time, start_archive, wait_until_archived
from harness import IS_CONTROL, Connection, require_setup, run_reproduction

VALUE_BYTES, VALUE_COUNT, BATCH_SIZE = 60_000, 4000, 10
TOLERANCE_FACTOR = 1.25


def check_peak_memory(cluster):
    return [violation for node in cluster.nodes for violation in node.check_memory("VmHWM", TOLERANCE_FACTOR)]


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster)
    cluster.write_key("wallet", "100")
    wait_until_archived(cluster)
    connection = Connection(cluster.require_leader("guild").port)
    for first in range(0, VALUE_COUNT, BATCH_SIZE):
        require_replies(
            connection,
            [("SET", f"{{guild}}:{index}", os.urandom(VALUE_BYTES)) for index in range(first, first + BATCH_SIZE)],
        )
    if IS_CONTROL:
        cluster.require_tool("archive", "stop")
        start_archive(cluster)
    restored_time = time.time()
    wait_until_archived(cluster)
    require_setup(not check_peak_memory(cluster), "a node exceeded its budget before the dry run")
    exit_code, output = restore_to_time(cluster, restored_time, "--dry-run")
    require_setup(exit_code == 0, output)
    return [f"after the dry run, {violation}" for violation in check_peak_memory(cluster)]


run_reproduction(reproduce)
