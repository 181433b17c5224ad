"""The memory of watched or tracked keys is never returned: each slot keeps its largest table for the rest of the
leader's term.

Trigger: for one slot after another, a new connection enables CLIENT TRACKING, reads 50,000 keys of one hash tag, and
disconnects. No key needs to exist. WATCH and SSUBSCRIBE use the same table.

Cause: watchTable.oldest (internal/shard/watch.go) is a Go map, which keeps its size after delete, while
keyRegistrations refunds the charge.
"""

import time

from harness import IS_CONTROL, Connection, run_reproduction

TAG_COUNT, KEY_COUNT, BATCH_LENGTH, MAX_SECONDS = 150, 50_000, 1000, 100


def reproduce(cluster):
    cluster.start_cluster()
    leader, deadline = cluster.require_leader(), time.monotonic() + MAX_SECONDS
    for tag_index in range(TAG_COUNT):
        tag, connection = 0 if IS_CONTROL else tag_index, Connection(leader.port)
        connection.run_pipeline([["HELLO", 3], ["CLIENT", "TRACKING", "ON"]])
        for start in range(0, KEY_COUNT, BATCH_LENGTH):
            connection.run_command("MGET", *(b"{%d}%d" % (tag, index) for index in range(start, start + BATCH_LENGTH)))
        connection.close()
        if time.monotonic() > deadline:
            break
    time.sleep(5)
    return leader.check_memory("VmRSS", 1.1)


if __name__ == "__main__":
    run_reproduction(reproduce)
