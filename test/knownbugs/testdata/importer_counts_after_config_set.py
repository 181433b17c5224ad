"""With --follow-primary, a source that enables min-replicas-to-write counts the importer until its next poll.

Cause: a primary counts every PSYNC link as a good replica, and announces no CONFIG SET. The importer disconnects up to
0.5 s later (refreshLinkConflict in internal/operator/importer/source_protection.go).

--control starts no importer.
"""

import subprocess

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    require_setup,
    run_reproduction,
    start_valkey,
    wait_until,
)

SOURCE_PORT = 25000


def reproduce(cluster):
    cluster.start_cluster()
    _, source = start_valkey(SOURCE_PORT, "--repl-diskless-sync-delay", 0)
    if not IS_CONTROL:
        arguments = ["import", "live", "--source", f"127.0.0.1:{SOURCE_PORT}", "--dir", WORK_DIRECTORY / "import"]
        subprocess.Popen(
            [BINARY_DIRECTORY / "slotkv", *arguments, "--follow-primary", "--seed", cluster.nodes[0].address],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        is_online = wait_until(lambda: b"state=online" in source.run_command("INFO", "replication"), 120)
        require_setup(is_online, "the importer is offline")
    _, reply = source.run_pipeline([("CONFIG", "SET", "min-replicas-to-write", 1), ("SET", "payment", 1)])
    return ["SET returned OK without a replica, expected NOREPLICAS"] if reply == "OK" else []


if __name__ == "__main__":
    run_reproduction(reproduce)
