"""A source with min-replicas-to-write 1 accepts writes without a replica, because it counts the importer.

Trigger: the replica is killed during a live import, and a client writes as soon as the primary has dropped it.

Cause: a primary counts every PSYNC link as a good replica. The importer disconnects only at its next poll, up to 0.5
s later (refreshLinkConflict in internal/operator/importer/source_protection.go).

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

SOURCE_PORT, REPLICA_PORT = 25000, 25001
# The importer's poll can precede the write of one attempt.
ATTEMPT_COUNT = 5


def reproduce(cluster):
    cluster.start_cluster()
    _, source = start_valkey(SOURCE_PORT, "--min-replicas-to-write", 1, "--repl-diskless-sync-delay", 0)

    def count_links(text):
        return source.run_command("INFO", "replication").decode().count(text)

    link_count = 1 if IS_CONTROL else 2
    for attempt in range(ATTEMPT_COUNT):
        replica, _ = start_valkey(REPLICA_PORT, "--replicaof", "127.0.0.1", SOURCE_PORT)
        require_setup(
            wait_until(lambda: count_links(f"port={REPLICA_PORT},state=online"), 60), "the replica is offline"
        )
        if attempt == 0 and not IS_CONTROL:
            arguments = ["import", "live", "--source", f"127.0.0.1:{SOURCE_PORT}", "--dir", WORK_DIRECTORY / "import"]
            subprocess.Popen(
                [BINARY_DIRECTORY / "slotkv", *arguments, "--seed", cluster.nodes[0].address],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
        require_setup(wait_until(lambda: count_links("state=online") == link_count, 60), "the importer is offline")
        replica.kill()
        replica.wait()
        require_setup(
            wait_until(lambda: not count_links(f"port={REPLICA_PORT},"), 60, 0.01), "the replica's link is open"
        )
        if (reply := source.run_command("SET", "payment", attempt)) == "OK":
            return ["SET returned OK with min-replicas-to-write 1 and no replica, expected NOREPLICAS"]
        require_setup(reply.startswith("NOREPLICAS"), reply)
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
