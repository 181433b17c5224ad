"""`import release` opens the slots without a write that the source acknowledged last, and can name only a time.

Cause: the importer has received the same bytes as from an idle source. See journal/limits-of-backups-and-imports.md.

--control writes before the importer starts.
"""

from harness import IS_CONTROL, Cluster, require_setup, run_reproduction, start_valkey
from import_support import (
    IMPORT_DIRECTORY,
    SOURCE_OPTIONS,
    SOURCE_PORT,
    start_importer,
    stop_importer,
    wait_until_following,
)
from leads_support import read_key


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    source_process, source = start_valkey(SOURCE_PORT, *SOURCE_OPTIONS)
    source.run_command("SET", "wallet", "new" if IS_CONTROL else "old")
    importer = start_importer(cluster)
    wait_until_following()
    stop_importer(importer)
    require_setup(source.run_command("SET", "wallet", "new") == "OK", "SET failed")
    source_process.kill()
    print(output := cluster.require_tool("import", "release", "--dir", IMPORT_DIRECTORY, "--accept-data-loss"))
    return (
        []
        if "wallet" in output or read_key(cluster, "wallet") == b"new"
        else ["an acknowledged write is missing, and no report names it"]
    )


run_reproduction(reproduce, controller_count=1)
