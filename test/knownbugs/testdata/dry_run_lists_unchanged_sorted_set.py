"""'slotkv restore --to-time --tag --dry-run' lists a tag as changed although nothing has written to it since that time.

Promise: docs/archive.md, "--dry-run checks all data. It lists the tags that would change".

Trigger: the time directly follows a ZREMRANGEBYRANK on a large sorted set, whose space is reclaimed in the background
afterwards. --control chooses a time after that has ended.

Cause: DigestKeys in internal/redis/keyspace/tag_digest.go hashes the stored records, including those of removed members
that the sweeper has not deleted yet.
"""

import json
import time

from harness import IS_CONTROL, require_setup, run_reproduction
from reports_support import ARCHIVE_DIRECTORY, open_connection, restore_to_time, start_router

KEY, MEMBER_COUNT, BATCH_SIZE, SWEEP_SECONDS = "{board}:scores", 100_000, 1000, 15


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    connection = open_connection()
    for first in range(0, MEMBER_COUNT, BATCH_SIZE):
        connection.run_command(
            "ZADD", KEY, *(value for member in range(first, first + BATCH_SIZE) for value in (member, member))
        )
    cluster.require_tool("archive", "start", "--dir", ARCHIVE_DIRECTORY)
    require_setup(
        connection.run_command("ZREMRANGEBYRANK", KEY, 0, -1001) == MEMBER_COUNT - 1000, "ZREMRANGEBYRANK failed"
    )
    removed_at = time.time() + 0.002
    time.sleep(SWEEP_SECONDS)

    restore_time = time.time() if IS_CONTROL else removed_at
    exit_code, output = restore_to_time(cluster, restore_time, "--tag", "board", "--replace", "--dry-run", "--json")
    require_setup(exit_code == 0, f"the dry run failed: {output}")
    changes = json.loads(output).get("tag_changes")
    return [f"the dry run lists {changes} for a time after the last write"] if changes else []


run_reproduction(reproduce)
