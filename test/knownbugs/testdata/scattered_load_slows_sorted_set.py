"""After a load in scattered order, ZRANGE is several times slower than on a sorted set that was loaded in order.

The script loads up to 2 million members, so the effect lasts for seconds. It lasts for minutes with 30 million.

Cause: the load leaves sorted runs, and each query searches all of them until the sweeper has merged them.

--control loads both sets in ascending order.
"""

import random
import statistics
import time

from harness import IS_CONTROL, Connection, run_reproduction

MAX_MEMBER_COUNT, BATCH_MEMBER_COUNT, PIPELINE_MEMBER_COUNT = 2_000_000, 500, 10_000
LOAD_SECONDS, MAX_SLOWDOWN_FACTOR = 40, 4


def load_members(cluster, key, max_member_count, is_scattered):
    """Returns the number of members that were sent within LOAD_SECONDS."""
    deadline, member_count = time.monotonic() + LOAD_SECONDS, 0
    connection = Connection(cluster.require_leader().port)
    while member_count < max_member_count and time.monotonic() < deadline:
        commands = []
        for _ in range(PIPELINE_MEMBER_COUNT // BATCH_MEMBER_COUNT):
            commands.append(["ZADD", key])
            for member in range(member_count, member_count + BATCH_MEMBER_COUNT):
                commands[-1] += [random.getrandbits(40) if is_scattered else member, member]
            member_count += BATCH_MEMBER_COUNT
        connection.run_pipeline(commands)
    return member_count


def measure_ranges(connection, key, member_count):
    ranks = random.sample(range(member_count), 50)
    start_time = time.monotonic()
    connection.run_pipeline([("ZRANGE", key, rank, rank) for rank in ranks])
    return time.monotonic() - start_time


def reproduce(cluster):
    cluster.start_cluster()
    member_count = load_members(cluster, "reference", MAX_MEMBER_COUNT, is_scattered=False)
    member_count = load_members(cluster, "ranking", member_count, is_scattered=not IS_CONTROL)
    connection = Connection(cluster.require_leader().port)
    factor = statistics.median(
        measure_ranges(connection, "ranking", member_count) / measure_ranges(connection, "reference", member_count)
        for _ in range(7)
    )
    print(summary := f"with {member_count} members, ZRANGE takes {factor:.1f} times as long as after an ordered load")
    return [summary] if factor > MAX_SLOWDOWN_FACTOR else []


if __name__ == "__main__":
    run_reproduction(reproduce)
