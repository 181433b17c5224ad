"""'import release' names no incomplete slot although the importer has seen for seconds that the restarted source has
another history.

Promise: docs/import.md, 'import release' "applies what was received, names possibly incomplete slots, and admits
clients".
Trigger: the source, which has no replica, crashes and restarts from its AOF with a new replication ID. It takes writes,
and is lost 8 s later, before its snapshot has reached the importer. --control makes the source outrun its backlog
instead, so it keeps its replication ID.
Cause: pollLag in internal/operator/importer/live.go saves the source's offset only if canContinueStream holds, and
nothing records that a new snapshot is due. releaseReceivedData in release.go then takes the earlier generation for
complete.
"""

import signal
import subprocess
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    require_setup,
    run_reproduction,
    start_valkey,
    wait_until,
)
from leads_support import read_key, require_replies

SOURCE_PORT, KEY_COUNT, LOSS_DELAY_SECONDS = 7000, 200, 8
IMPORT_DIRECTORY, IMPORT_LOG_PATH = WORK_DIRECTORY / "import", WORK_DIRECTORY / "import.log"
PERSISTENCE_OPTIONS = ("--appendonly", "yes", "--appendfsync", "always")
# This delay stands in for the time that a large source needs for a snapshot.
SNAPSHOT_DELAY_SECONDS = 60


def reproduce(cluster):
    cluster.start_cluster()
    source, connection = start_valkey(
        SOURCE_PORT, *PERSISTENCE_OPTIONS, "--repl-diskless-sync-delay", 0, "--repl-backlog-size", 16384
    )
    keys = [f"key{index}" for index in range(KEY_COUNT)]
    require_replies(connection, [("SET", key, "old") for key in keys])
    arguments = [
        "import",
        "live",
        "--follow-primary",
        "--seed",
        cluster.nodes[0].address,
        "--source",
        f"127.0.0.1:{SOURCE_PORT}",
        "--dir",
        IMPORT_DIRECTORY,
    ]
    with IMPORT_LOG_PATH.open("wb") as log_file:
        importer = subprocess.Popen([BINARY_DIRECTORY / "slotkv", *arguments], stdout=log_file, stderr=log_file)
    require_setup(
        wait_until(lambda: "following" in IMPORT_LOG_PATH.read_text(), 30),
        f"the importer does not follow the source: {IMPORT_LOG_PATH.read_text()}",
    )
    if IS_CONTROL:
        importer.send_signal(signal.SIGSTOP)
        require_replies(
            connection,
            [
                ("CONFIG", "SET", "repl-diskless-sync-delay", SNAPSHOT_DELAY_SECONDS),
                ("CLIENT", "KILL", "TYPE", "replica"),
            ],
        )
        require_replies(connection, [("SET", "filler", bytes(100_000))] * 20)
        time.sleep(1)
        importer.send_signal(signal.SIGCONT)
    else:
        source.kill()
        source.wait()
        source, connection = start_valkey(
            SOURCE_PORT, *PERSISTENCE_OPTIONS, "--repl-diskless-sync-delay", SNAPSHOT_DELAY_SECONDS
        )
        require_setup(
            wait_until(lambda: connection.run_command("DBSIZE") == KEY_COUNT, 30), "the source did not load its AOF"
        )
    require_replies(connection, [("SET", key, "new") for key in keys])
    time.sleep(LOSS_DELAY_SECONDS)
    source.kill()
    importer.send_signal(signal.SIGTERM)
    importer.wait(30)
    exit_code, output = cluster.run_tool("import", "release", "--dir", IMPORT_DIRECTORY, "--accept-data-loss")
    print(exit_code, output)
    stale_count = sum(read_key(cluster, key) != b"new" for key in keys)
    if stale_count and "0-16383" not in "".join(line for line in output.splitlines() if "%" not in line):
        return [
            f"'import release' exits with {exit_code} and names no slot, but {stale_count} keys lack a write "
            f"of {LOSS_DELAY_SECONDS} s before the loss"
        ]
    return []


run_reproduction(reproduce)
