"""After a router's restart by SIGUSR2, a restore has a connection's second write without its first.

Promise: docs/archive.md, "While all clocks are within 5 s, the requests that a client sent one after another through
one router keep their order regardless"; docs/router.md, "A new process takes over the ports and each connection".
Trigger: the clocks of shard 0 are 4 s ahead. One connection writes to shard 0 and then to shard 1, with SIGUSR2 in
between.
--control leaves out the signal.
Cause: the handover in internal/router/handover.go does not pass on Client.clock of internal/shardclient/client.go, so
the successor's first writes carry no timestamp of the earlier replies.
"""

import time

from harness import IS_CONTROL, require_setup, run_reproduction
from leads_support import (
    WallClock,
    find_key,
    open_connection,
    read_key,
    require_clock_offset,
    require_replies,
    restart_router,
    restore_to_time,
    start_archive,
    start_router,
    wait_until_archived,
)

SHARD_COUNT, OFFSET_SECONDS = 2, 4
DEBIT_KEY, CREDIT_KEY = find_key(0, SHARD_COUNT), find_key(1, SHARD_COUNT)


def reproduce(cluster):
    clock = WallClock("shard-0", cluster.shards[0])
    cluster.start_cluster()
    start_archive(cluster)
    # A map request to this seed returns no timestamp of shard 0.
    router = start_router(cluster, probe_key=CREDIT_KEY, seed_nodes=cluster.shards[1])
    clock.set_offset(OFFSET_SECONDS)
    require_clock_offset(cluster.require_leader(DEBIT_KEY), OFFSET_SECONDS)
    time.sleep(3)
    connection = open_connection()
    started_at = time.time()
    require_replies(connection, [("SET", DEBIT_KEY, "debit")])
    if not IS_CONTROL:
        restart_router(router)
    require_replies(connection, [("SET", CREDIT_KEY, "credit")])
    restored_time = time.time() + 0.1
    require_setup(restored_time - started_at < OFFSET_SECONDS, "the router's restart took longer than the clock offset")
    require_setup(wait_until_archived(cluster, restored_time), "the archive did not reach the present")
    exit_code, output = restore_to_time(cluster, restored_time, "--replace")
    require_setup(exit_code == 0, f"the restore failed: {output}")
    debit, credit = read_key(cluster, DEBIT_KEY), read_key(cluster, CREDIT_KEY)
    print(f"restored: {debit=}, {credit=}")
    return ["the restore has the connection's second write without its first"] if credit and not debit else []


run_reproduction(reproduce, shard_count=SHARD_COUNT)
