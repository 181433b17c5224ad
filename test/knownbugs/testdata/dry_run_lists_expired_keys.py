"""A dry run lists a tag as changing if a key of it has expired since the time, even directly after that restore.

Promise: docs/archive.md, --dry-run "lists the tags that would change", and "Keys keep their absolute expiry times".
Trigger: the tag had a key with a TTL and a ONCE token, and both have expired. --control gives them a long lifetime.
Cause: DigestKeys in internal/redis/keyspace/tag_digest.go includes records whose ExpireAtMillis has passed, so
compareTag in internal/operator/backup/restore_tags.go counts them as created.
"""

import json
import time

from archive_support import require_replies, restore_to_time, start_archive, wait_until_archived
from harness import IS_CONTROL, Connection, require_setup, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    start_archive(cluster)
    connection = Connection(cluster.require_leader("player").port)
    lifetime_seconds = 3600 if IS_CONTROL else 2
    require_replies(
        connection,
        [
            ("SET", "{player}:login", "token", "EX", lifetime_seconds),
            ("ONCE", "{player}:order", lifetime_seconds, "INCRBY", "{player}:coins", 30),
        ],
    )
    restored_time = time.time()
    time.sleep(5)
    wait_until_archived(cluster)
    keys_before = sorted(connection.run_command("KEYS", "*"))
    exit_code, output = restore_to_time(cluster, restored_time, "--tag", "player", "--dry-run", "--json")
    require_setup(exit_code == 0, output)
    changes = json.loads(output).get("tag_changes")
    require_setup(restore_to_time(cluster, restored_time, "--tag", "player", "--replace")[0] == 0, "the restore failed")
    require_setup(sorted(connection.run_command("KEYS", "*")) == keys_before, "the restore has changed the keys")
    return (
        [f"the dry run lists {changes}, but the keys are {keys_before} before and after the restore"] if changes else []
    )


run_reproduction(reproduce)
