"""A migration to a shard that has just been added leaves an uncounted gap in the archive.

Promise: docs/archive.md, "An archive holds every change", and a gap arises only beyond the limits of an outage "or
after force-recovery"; docs/design/change-log.md, "Activate ... ends a span", and "The history of a slot is a base and a
chain of spans".
Trigger: 'slotkv migrate' directly after 'slotkv shard add'. The gap lasts until the new shard's base begins, which
takes milliseconds. With --outage, the archive directory is absent for 6 s, and the gap lasts until it returns.
--control waits 3 s before the migration.
Cause: the controllers send the catalog to a new shard in rounds of 1 s, so Activate can be the entry that first brings
the archive target. updateArchiveState in internal/migration/protocol/archive.go records no OwnershipChange while
Progress.RunID is empty, and the timeline that advanceArchive starts afterwards has no Imported slots and no
HandoffTimestamp, so it continues no history.
"""

import json
import random
import sys
import time

from archive_support import (
    ARCHIVE_DIRECTORY,
    get_archive_status,
    list_restorable_ranges,
    restore_to_time,
    start_archive,
    wait_until_archived,
)
from harness import IS_CONTROL, compute_slot, require_setup, run_reproduction, wait_until

HAS_OUTAGE = "--outage" in sys.argv
OUTAGE_SECONDS = 6
TIMEOUT_SECONDS, MAX_NODE_COUNT = 70, 39
KEY = "wallet"


def migrate_slot(cluster, shard_id):
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", shard_id, "--observe", "0s")


def add_shard_and_migrate(cluster, nodes):
    """Returns the ID of the new shard."""
    absent_directory = ARCHIVE_DIRECTORY.with_suffix(".absent")
    if HAS_OUTAGE:
        ARCHIVE_DIRECTORY.rename(absent_directory)
    started_at = time.monotonic()
    addresses = ",".join(node.address for node in nodes)
    shard_id = json.loads(cluster.require_tool("shard", "add", "--nodes", addresses, "--json"))["id"]
    if IS_CONTROL:
        time.sleep(3)
    migrate_slot(cluster, shard_id)
    print(f"adding shard {shard_id} and its migration took {time.monotonic() - started_at:.2f} s")
    if HAS_OUTAGE:
        cluster.write_key(KEY, shard_id)
        time.sleep(OUTAGE_SECONDS)
        absent_directory.rename(ARCHIVE_DIRECTORY)
    return shard_id


def run_attempt(cluster):
    """Moves a slot to a shard of new nodes and back."""
    nodes = [cluster.add_node(f"machine-{index}") for index in range(3)]
    for node in nodes:
        node.start_process()
    wait_for_spares(cluster, nodes)
    time.sleep(random.random())
    shard_id = add_shard_and_migrate(cluster, nodes)
    migrate_slot(cluster, 0)
    cluster.require_tool("shard", "remove", shard_id)
    wait_for_spares(cluster, nodes)


def wait_for_spares(cluster, nodes):
    def are_spares():
        return {spare["client_address"] for spare in cluster.get_status()["spares"] or []} >= {
            node.address for node in nodes
        }

    require_setup(wait_until(are_spares, 30), "the nodes did not become spares")


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (
        time.monotonic() < deadline and len(cluster.nodes) < MAX_NODE_COUNT and len(list_restorable_ranges(cluster)) < 2
    ):
        run_attempt(cluster)
    # A gap also shows while a former owner is behind.
    wait_until_archived(cluster)
    ranges = wait_until_archived(cluster)
    if len(ranges) == 1:
        return []
    gap_start, gap_end = ranges[0][1], ranges[1][0]
    exit_code, output = restore_to_time(cluster, (gap_start + gap_end) / 2, "--dry-run")
    require_setup(exit_code != 0, f"an unlisted time is restorable: {output}")
    gap_count = sum(shard["gap_count"] for shard in get_archive_status(cluster)[1]["shards"])
    return [
        f"the archive has a gap of {gap_end - gap_start:.3f} s, and 'archive status' counts {gap_count} gaps: {output}"
    ]


run_reproduction(reproduce)
