"""A replica that restarts every 10 s never deletes the tables of its ended imports, so each migration takes more of its
disk.

Promise: docs/design/migration.md, "Snapshot transport": tables stay in DIR/staging "until the log has discarded their
entries: a few seconds after the import on an idle shard, and about 30 s on a busy one".

Trigger: a slot of 24 MB moves back and forth between two busy shards, and one follower is killed and restarted every 10
s.

Cause: Area.RunSweeps (internal/migration/staging/sweep.go) keeps endedImports in memory. After a restart,
sweepImportDirectory gives each directory a new foundAt, and the current applied index as its lastIndex, although the
log has long discarded its entries.

--control leaves out the restarts.
"""

import os
import time

from harness import IS_CONTROL, MIB, Connection, compute_slot, require_setup, run_reproduction, wait_until
from stress_support import collect_report, find_tags, mount_memory_disk, start_load, start_routers

RUN_SECONDS, RESTART_INTERVAL_SECONDS, MAX_AGE_SECONDS = 75, 10, 55
VALUE_COUNT, VALUE_BYTES = 1536, 16 << 10


def reproduce(cluster):
    mount_memory_disk("6g")
    cluster.start_cluster()
    routers = start_routers(cluster, [[]])
    tag, resident_tag = find_tags(0, 99, 1)[0], find_tags(16000, 16383, 1)[0]
    connection = Connection(routers[0].port)
    for index in range(VALUE_COUNT):
        require_setup(
            connection.run_command("SET", f"{{{tag}}}:{index}", os.urandom(VALUE_BYTES)) == "OK", "SET failed"
        )
    leader = cluster.require_leader(resident_tag)
    follower = next(node for node in cluster.shards[1] if node is not leader)
    load = start_load(routers, connections=16, rate=200, duration=f"{RUN_SECONDS}s")
    started_at = restarted_at = time.monotonic()
    first_seen_at, move_count = {}, 0
    while time.monotonic() < started_at + RUN_SECONDS:
        move_count += 1
        cluster.require_tool("migrate", "--slots", compute_slot(tag), "--to", move_count % 2, seed=leader.address)
        for directory in (follower.directory / "staging").glob("*"):
            first_seen_at.setdefault(directory, time.monotonic())
        if not IS_CONTROL and time.monotonic() > restarted_at + RESTART_INTERVAL_SECONDS:
            follower.stop_process()
            follower.start_process()
            restarted_at = time.monotonic()
            require_setup(wait_until(cluster.is_healthy, 30), "the follower did not recover")
        time.sleep(1)
    ages = [time.monotonic() - seen_at for directory, seen_at in first_seen_at.items() if directory.exists()]
    staged_mib = sum(path.stat().st_size for path in (follower.directory / "staging").glob("*/*")) // MIB
    require_setup(len(first_seen_at) >= 5, "too few imports were staged")
    summary = (
        f"{len(ages)} of {len(first_seen_at)} imports are staged, with {staged_mib} MiB, and the oldest for "
        f"{max(ages, default=0):.0f} s"
    )
    print(summary)
    return (collect_report(load)["violations"] or []) + ([summary] if max(ages, default=0) > MAX_AGE_SECONDS else [])


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
