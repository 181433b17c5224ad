"""The time of a restore grows with the square of the elements that have passed through one list since the base.

Promise: docs/archive.md, an archive returns the cluster to any listed time, and a shard renews its base "once its
changes are as large as its data", which bounds the work of a restore (renewBasesIfDue). A restore of slots repeats this
replay while they are fenced.
Trigger: LPUSH and LTRIM pass 1.5 million elements through one list of 1,000. Its segments stay far below the 256 MiB
that renew a base.
--control sends the same commands to 200 lists in different slots.
Cause: window in internal/node/changelog/window.go keeps an entry of over 130 bytes for each storage key that the log
has touched, even a deleted one, and each list element has a key of its own. So advanceWindow reads and decodes the
slot's whole log again for every 130,000 elements or so. Each such pass also rebuilds the slot's tombstones, whose
Insert is linear for a list that is trimmed at its tail.
"""

import time
from pathlib import Path

from archive_support import ARCHIVE_DIRECTORY, format_time, require_replies, start_archive, wait_until_archived
from harness import IS_CONTROL, Connection, require_setup, run_reproduction

ELEMENT_COUNT, ELEMENTS_PER_PUSH, PUSHES_PER_PIPELINE = 1_500_000, 100, 20
# The bytes that the nodes read measure the replay regardless of the machine's load.
MAX_READ_FACTOR, TIMEOUT_SECONDS = 5, 80


def write_elements(cluster):
    connection = Connection(cluster.require_leader().port)
    for index in range(ELEMENT_COUNT // ELEMENTS_PER_PUSH // PUSHES_PER_PIPELINE):
        key = f"events:{index % 200 if IS_CONTROL else 0}"
        require_replies(
            connection, [("LPUSH", key, *[b"x"] * ELEMENTS_PER_PUSH), ("LTRIM", key, 0, 999)] * PUSHES_PER_PIPELINE
        )


def count_read_bytes(cluster):
    return sum(int(Path(f"/proc/{node.child.pid}/io").read_text().split()[1]) for node in cluster.nodes)


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster)
    started_at = time.time()
    write_elements(cluster)
    restored_time = time.time()
    wait_until_archived(cluster)
    segment_bytes = sum(path.stat().st_size for path in ARCHIVE_DIRECTORY.rglob("*.segment"))
    dry_run_started_at, initial_read_bytes = time.time(), count_read_bytes(cluster)
    exit_code, output = cluster.run_tool(
        "restore",
        "--dir",
        ARCHIVE_DIRECTORY,
        "--to-time",
        format_time(restored_time),
        "--dry-run",
        timeout_seconds=TIMEOUT_SECONDS,
    )
    require_setup(exit_code in (0, None), output)
    read_factor = (count_read_bytes(cluster) - initial_read_bytes) / segment_bytes
    summary = (
        f"after {restored_time - started_at:.0f} s of writes, the dry run "
        f"{'timed out' if exit_code is None else 'ended'} after "
        f"{time.time() - dry_run_started_at:.0f} s, and read the {segment_bytes / 1e6:.0f} MB of segments "
        f"{read_factor:.1f} times"
    )
    print(summary)
    return [summary] if exit_code is None or read_factor > MAX_READ_FACTOR else []


run_reproduction(reproduce)
