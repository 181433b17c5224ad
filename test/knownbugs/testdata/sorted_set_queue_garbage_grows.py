"""A sorted set of constant size grows on disk without a limit while it is used as a queue in batches.

Trigger: four clients each repeat ZADD of 1,000 members and ZPOPMIN 1000. No fault.

Cause: a removal of over 128 members only detaches them (internal/redis/keyspace/zset.go). The sweeper frees 256 for
each turn at the tag's lock (maxKeysPerSweep in internal/shard/sweeper.go), and unlike expiry this backlog delays no
writer.

A ZSCAN page covers COUNT stored members, removed ones included, so the number of pages measures the backlog.

With --control the clients pop 100 members at a time, which deletes them at once.
"""

import multiprocessing
import os
import time

from harness import IS_CONTROL, Connection, run_reproduction

CLIENT_COUNT = 4
BATCH_LENGTH = 1000
MEMBER_BYTES = 200
DURATION_SECONDS = 60
# This bounds the disk space of the three replicas to about 1 GB.
MAX_POPPED_COUNT = 600_000
SCAN_COUNT = 10_000
MAX_RETAINED_FRACTION = 0.3


def add_members(connection):
    connection.run_command(
        "ZADD",
        "queue",
        *[argument for _ in range(BATCH_LENGTH) for argument in (time.time_ns() // 1000, os.urandom(MEMBER_BYTES))],
    )


def use_queue(port, pop_count, deadline, popped_count):
    connection = Connection(port)
    while time.monotonic() < deadline and popped_count.value < MAX_POPPED_COUNT:
        add_members(connection)
        replies = connection.run_pipeline(BATCH_LENGTH // pop_count * [("ZPOPMIN", "queue", pop_count)])
        with popped_count.get_lock():
            popped_count.value += sum(len(reply) // 2 for reply in replies if isinstance(reply, list))


def count_scan_pages(connection):
    page_count, cursor = 1, connection.run_command("ZSCAN", "queue", 0, "COUNT", SCAN_COUNT)[0]
    while cursor != b"0":
        page_count, cursor = page_count + 1, connection.run_command("ZSCAN", "queue", cursor, "COUNT", SCAN_COUNT)[0]
    return page_count


def reproduce(cluster):
    cluster.start_cluster()
    port = cluster.require_leader().port
    connection, popped_count = Connection(port, 60), multiprocessing.Value("q", 0)
    add_members(connection)
    deadline = time.monotonic() + DURATION_SECONDS
    clients = [
        multiprocessing.Process(
            target=use_queue, args=(port, 100 if IS_CONTROL else BATCH_LENGTH, deadline, popped_count), daemon=True
        )
        for _ in range(CLIENT_COUNT)
    ]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    retained_count = (count_scan_pages(connection) - 1) * SCAN_COUNT
    print(f"at least {retained_count} of {popped_count.value} popped members were still stored")
    return (
        [f"a set of {BATCH_LENGTH} members stores {retained_count}"]
        if retained_count > MAX_RETAINED_FRACTION * popped_count.value
        else []
    )


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1024MiB")
