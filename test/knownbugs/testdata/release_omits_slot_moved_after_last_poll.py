"""`import release` opens a slot without its keys, and does not name it, if the source had just begun to move it.

Trigger: the source migrates a key to a new primary, which the importer does not follow, and is lost at once.

Cause: the source replicates MIGRATE as DEL, and the importer reads CLUSTER NODES only twice a second.

--control keeps the source running for 3 s after the MIGRATE.
"""

import signal
import subprocess
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    compute_slot,
    require_setup,
    run_reproduction,
    start_valkey,
    wait_until,
)

KEY, OWNER_PORT, NEW_PORT = "purchase", 15000, 15001
IMPORT_DIRECTORY = WORK_DIRECTORY / "import"


def start_primary(port):
    options = ["--cluster-enabled", "yes", "--cluster-config-file", f"{port}.conf", "--repl-diskless-sync-delay", 0]
    return start_valkey(port, *options)


def is_formed(primary):
    lines = primary.run_command("CLUSTER", "INFO").split()
    is_in_handshake = b"handshake" in primary.run_command("CLUSTER", "NODES")
    return b"cluster_state:ok" in lines and b"cluster_known_nodes:2" in lines and not is_in_handshake


def reproduce(cluster):
    cluster.start_cluster()
    (owner_process, owner), (new_process, new_primary) = start_primary(OWNER_PORT), start_primary(NEW_PORT)
    owner.run_pipeline([("CLUSTER", "ADDSLOTSRANGE", 0, 16383), ("CLUSTER", "MEET", "127.0.0.1", NEW_PORT)])
    require_setup(wait_until(lambda: is_formed(owner) and is_formed(new_primary), 60), "Valkey formed no cluster")
    require_setup(owner.run_command("SET", KEY, "paid") == "OK", "SET failed at the source")
    arguments = ["import", "live", "--source", f"127.0.0.1:{OWNER_PORT}", "--dir", IMPORT_DIRECTORY]
    importer = subprocess.Popen([BINARY_DIRECTORY / "slotkv", *arguments, "--seed", cluster.nodes[0].address])
    is_online = wait_until(lambda: b"state=online" in owner.run_command("INFO", "replication"), 120)
    require_setup(is_online, "the importer is offline")
    time.sleep(10)  # If the snapshot has not been loaded by then, the release loads it or warns.
    slot = compute_slot(KEY)
    new_primary.run_command("CLUSTER", "SETSLOT", slot, "IMPORTING", owner.run_command("CLUSTER", "MYID"))
    owner.run_command("CLUSTER", "SETSLOT", slot, "MIGRATING", new_primary.run_command("CLUSTER", "MYID"))
    require_setup(owner.run_command("MIGRATE", "127.0.0.1", NEW_PORT, KEY, 0, 30_000) == "OK", "MIGRATE failed")
    time.sleep(3 if IS_CONTROL else 0.01)
    owner_process.kill()
    new_process.kill()
    time.sleep(2)
    importer.send_signal(signal.SIGINT)
    importer.wait(60)
    print(output := cluster.require_tool("import", "release", "--dir", IMPORT_DIRECTORY, "--accept-data-loss"))
    if "warning" not in output and cluster.require_leader(KEY).run_command("EXISTS", KEY) == 0:
        return [f"slot {slot} lacks its key, and the release printed no warning"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
