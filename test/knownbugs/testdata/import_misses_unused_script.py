"""A live import misses a script that no client uses meanwhile, so EVALSHA gets NOSCRIPT afterwards.

Cause: no command lists the scripts of a source. See journal/limits-of-backups-and-imports.md.

--control calls the script during the import.
"""

import time

from harness import IS_CONTROL, Cluster, run_reproduction, start_valkey
from import_support import (
    IMPORT_ARGUMENTS,
    SOURCE_OPTIONS,
    SOURCE_PORT,
    start_importer,
    stop_importer,
    wait_until_following,
)


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    _, source = start_valkey(SOURCE_PORT, *SOURCE_OPTIONS)
    call = ("EVALSHA", source.run_command("SCRIPT", "LOAD", "return 1"), 1, "key")
    importer = start_importer(cluster)
    wait_until_following()
    for _ in range(160 if IS_CONTROL else 0):
        source.run_command(*call)
        time.sleep(0.05)
    stop_importer(importer)
    cluster.require_tool(*IMPORT_ARGUMENTS, "--finish")
    reply = cluster.require_leader().run_command(*call)
    return [f"EVALSHA got {reply}"] if "NOSCRIPT" in str(reply) else []


run_reproduction(reproduce, controller_count=1)
