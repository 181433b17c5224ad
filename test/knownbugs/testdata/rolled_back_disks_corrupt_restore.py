"""After all nodes have returned to a cold copy of their disks, a restore to a later time yields a state that never
existed.

Promise: docs/archive.md, "The result has every write that was acknowledged before the time"; docs/design/change-log.md,
"Every object states a fact about a committed log" and "never yields a wrong state, only a refused time".
Trigger: all processes stop cleanly and their directories are copied, as for volume snapshots. Later all of them reboot
from those copies. They serve without any override, and no warning appears. --control reboots them with their current
directories.
Cause: runStep in internal/node/archiver/coordinator.go starts a new timeline only for another RunID or Generation. The
old progress continues its span, although the archive has segments beyond Progress.SegmentEnd that this log never had.
selectSegments in internal/node/changelog/plan.go takes the two histories for the overlap of a failover, and replays the
effects of both. The second history reuses the versions of the first, so a new collection gets the members of a lost
one.
"""

import shutil
import signal
import subprocess
import time

from archive_support import require_replies, restore_to_time, start_archive, wait_until_archived
from harness import IS_CONTROL, WORK_DIRECTORY, Connection, remove_durability_markers, require_setup, run_reproduction

MEMBER_COUNT = 300
KEY = "{player}:friends"


def stop_cluster(cluster):
    for process in cluster.nodes + cluster.controllers:
        process.send_signal(signal.SIGTERM)
    for process in cluster.nodes + cluster.controllers:
        process.child.wait(60)
    remove_durability_markers(WORK_DIRECTORY)


def add_members(cluster, key, prefix):
    connection = Connection(cluster.require_leader(key).port)
    require_replies(connection, [("SADD", key, *(f"{prefix}-{index:040}" for index in range(MEMBER_COUNT)))])


def read_set(cluster):
    node = cluster.require_leader(KEY)
    return node.run_command("SCARD", KEY), sorted(node.run_command("SMEMBERS", KEY))


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster)
    stop_cluster(cluster)
    processes = cluster.nodes + cluster.controllers
    for process in processes:
        subprocess.run(["cp", "-a", "--sparse=always", process.directory, f"{process.directory}.copy"], check=True)
    cluster.start_cluster()
    add_members(cluster, "{player}:banned", "banned")
    wait_until_archived(cluster)
    stop_cluster(cluster)
    for process in [] if IS_CONTROL else processes:
        shutil.rmtree(process.directory)
        shutil.move(f"{process.directory}.copy", process.directory)
    cluster.start_cluster()
    add_members(cluster, KEY, "friend")
    expected = read_set(cluster)
    # A shard that notices the rollback needs some seconds for its new base.
    wait_until_archived(cluster)
    restored_time = time.time()
    wait_until_archived(cluster)
    print(cluster.run_tool("archive", "status")[1])
    exit_code, output = restore_to_time(cluster, restored_time, "--replace")
    require_setup(exit_code == 0, output)
    actual = read_set(cluster)
    node = cluster.require_leader(KEY)
    print(f"DBSIZE is {node.run_command('DBSIZE')}, and KEYS returns {node.run_command('KEYS', '*')}")
    if actual == expected:
        return []
    foreign_count = sum(member.startswith(b"banned") for member in actual[1])
    return [
        f"after the restore, {KEY} has SCARD {actual[0]}, and SMEMBERS returns {len(actual[1])} members, of "
        f"which {foreign_count} "
        f"were only ever added to another key; expected its {MEMBER_COUNT} own"
    ]


run_reproduction(reproduce)
