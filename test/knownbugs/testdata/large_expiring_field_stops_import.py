"""`import files` stops midway at a valid hash, even with --skip-unsupported, and never loads the keys after it.

Promise: docs/import.md, "What slotkv cannot represent": only "A collection element above 32 MB" is refused, and
--skip-unsupported continues after it.

Trigger: a hash has a field whose name and value have 28 MiB each, with an expiry time. The control omits the expiry
time. With --long-key, the file has a key name of 33 MiB instead, which the document does not list either.

Cause: stagePiece in internal/operator/importer/value_loader.go puts HSET and HPEXPIREAT into one unit, which so has the
field's name twice and exceeds the limit of 80 MiB for a command. loadValue checks neither that nor the key's length.
"""

import sys

from harness import IS_CONTROL, MIB, run_reproduction
from import_support import SourceServer, connect_router, remove_progress

KEY_COUNT = 1000


def reproduce(cluster):
    cluster.start_cluster()
    client, source = connect_router(cluster), SourceServer(7000)
    field, keys = "f" * (28 * MIB), [f"key:{index}" for index in range(KEY_COUNT)]
    source.run_pipeline([("SET", key, 1) for key in keys])
    if "--long-key" in sys.argv:
        source.run_command("SET", "k" * (33 * MIB), 1)
    else:
        source.run_command("HSET", "hash", field, "v" * (28 * MIB))
    if not IS_CONTROL:
        source.run_command("HEXPIRE", "hash", 3600, "FIELDS", 1, field)
    source.run_command("SAVE")
    exit_code, output = cluster.run_tool("import", "files", "--skip-unsupported", source.directory / "dump.rdb")
    missing_count = client.run_pipeline([("EXISTS", key) for key in keys]).count(0)
    if exit_code == 0 and missing_count == 0:
        return []
    return [
        f"exit code {exit_code}, {missing_count} of {KEY_COUNT} other keys missing: {remove_progress(output)[-110:]}"
    ]


run_reproduction(reproduce, memory="1024MiB")
