"""SORT with LIMIT holds a whole sorted set in memory while the set has runs.

Trigger: a set of 300 MB is loaded in scattered order, and SORT_RO ... LIMIT 0 1 follows before its runs are merged.
No fault.

Cause: splitRank (internal/redis/keyspace/ranktree/split_rank.go) sets pages.isWriting, so the page buffer keeps
every page that the scan of VisitMembers (keyspace/collection.go) reads. That memory is not charged.

With --control the set is loaded in the order of its scores.
"""

import random
import time

from harness import IS_CONTROL, Connection, require_setup, run_reproduction

MEMBER_COUNT = 600_000
MAX_LOAD_SECONDS = 90
MEMBER_PADDING = b"x" * 500


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    connection = Connection(leader.port, 120)
    deadline = time.monotonic() + MAX_LOAD_SECONDS
    for start in range(0, MEMBER_COUNT, 4000):
        if time.monotonic() > deadline:
            break
        commands = [
            [
                "ZADD",
                "set",
                *[
                    argument
                    for index in range(first, first + 1000)
                    for argument in (index if IS_CONTROL else random.randrange(10**9), b"%d" % index + MEMBER_PADDING)
                ],
            ]
            for first in range(start, start + 4000, 1000)
        ]
        connection.run_pipeline(commands)
    print("members:", require_setup(connection.run_command("ZCARD", "set"), "the set is empty"))
    print(f"SORT_RO: {connection.run_command('SORT_RO', 'set', 'ALPHA', 'LIMIT', 0, 1)!r:.60}")
    return leader.check_memory("VmHWM", 1.25)


if __name__ == "__main__":
    run_reproduction(reproduce)
