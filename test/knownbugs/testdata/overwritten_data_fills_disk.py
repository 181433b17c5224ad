"""Overwritten values fill a small disk, and every write then gets OOM although the data has not grown.

Trigger: a client overwrites 250 MiB of hashes on disks of 700 MiB. That is below the documented size; there, the
refusal is temporary, and showing it takes 12 GB.

Cause: level 0 and the base level each hold about eight checkpoints, whose size follows --memory and not the disk
(internal/storage/pebble_options.go). On a full disk, reclaimSpace in internal/storage/maintenance.go compacts only
for Pebble's estimate of deleted bytes, which omits overwritten values. Refused writes start no further compaction.

--control overwrites a tenth of the data.
"""

import os
import random
import time

from harness import IS_CONTROL, MIB, Connection, ErrorReply, run_reproduction

FIELD_COUNT, VALUE_BYTES, BYTES_PER_SECOND = 300, 1000, 20 * MIB
PLAYER_BYTES = FIELD_COUNT * VALUE_BYTES
PLAYER_COUNT = 250 * MIB // PLAYER_BYTES
LOAD_SECONDS, MAX_REFUSAL_SECONDS = 130, 40


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=700m")
    cluster.start_cluster()
    connection = Connection(cluster.require_leader().port)
    started_at = acknowledged_at = time.monotonic()
    write_count = 0
    while acknowledged_at - started_at < LOAD_SECONDS and not (IS_CONTROL and write_count > PLAYER_COUNT * 1.1):
        player = write_count if write_count < PLAYER_COUNT else random.randrange(PLAYER_COUNT)
        fields = [argument for index in range(FIELD_COUNT) for argument in (b"%04d" % index, os.urandom(VALUE_BYTES))]
        reply = connection.run_command("HSET", f"inventory:{player}", *fields)
        if not isinstance(reply, ErrorReply):
            write_count, acknowledged_at = write_count + 1, time.monotonic()
            time.sleep(max(0, started_at + write_count * PLAYER_BYTES / BYTES_PER_SECOND - acknowledged_at))
        elif reply.startswith("MOVED"):
            connection = Connection(cluster.require_leader().port)
        elif time.monotonic() - acknowledged_at < MAX_REFUSAL_SECONDS:
            time.sleep(0.1)
        else:
            return [f"every write has failed for {MAX_REFUSAL_SECONDS} s: {reply}"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
