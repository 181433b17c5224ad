"""After an interrupted `import live --finish`, --repair stops at a write to a key that expired at the destination.

Trigger: --finish gets SIGINT while it restores expiry times. The source then extends the TTL of its lists and runs
LSET on them. The next --finish starts after their first expiry time.

Cause: the destination rejects LSET on the missing key, and the applier treats that as an unsupported command.

--control uses RPUSH instead of LSET.
"""

import signal
import subprocess
import time

from harness import (
    BASE_PORT,
    BINARY_DIRECTORY,
    IS_CONTROL,
    WORK_DIRECTORY,
    Connection,
    require_setup,
    run_reproduction,
    start_valkey,
    wait_until,
)

KEYS = [f"cart:{index}" for index in range(20_000)]
UPDATED_KEYS = KEYS[:20]
SOURCE_PORT = BASE_PORT + 50
TTL_SECONDS = 30
IMPORT_ARGUMENTS = ["import", "live", "--source", f"127.0.0.1:{SOURCE_PORT}", "--dir", WORK_DIRECTORY / "import"]


def is_snapshot_loaded():
    return '"is_snapshot_loaded":true' in (WORK_DIRECTORY / "import/shards/0.json").read_text().replace(" ", "")


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    _, source = start_valkey(SOURCE_PORT, "--repl-backlog-size", "64mb", "--repl-diskless-sync-delay", 0)
    expire_at_seconds = int(time.time()) + TTL_SECONDS
    source.run_pipeline(
        [command for key in KEYS for command in (("RPUSH", key, "x"), ("EXPIREAT", key, expire_at_seconds))]
    )
    import_command = [BINARY_DIRECTORY / "slotkv", *IMPORT_ARGUMENTS, "--seed", leader.address]
    with subprocess.Popen(import_command) as importer:
        is_loaded = wait_until(is_snapshot_loaded, 120)
        source.run_command("CLIENT", "PAUSE", 3600000, "WRITE")
        importer.send_signal(signal.SIGINT)
    require_setup(is_loaded, "the importer did not load the snapshot")
    connection = Connection(leader.port)
    probes = [("IMPORTSLOT", "READ", key, "PEXPIRETIME", key) for key in UPDATED_KEYS]
    with subprocess.Popen([*import_command, "--finish"]) as importer:
        wait_until(lambda: connection.run_pipeline(probes).count(1000 * expire_at_seconds) >= 2, TTL_SECONDS, 0.01)
        importer.send_signal(signal.SIGINT)
    source.run_command("CLIENT", "UNPAUSE")
    if importer.returncode == 0 or not all(source.run_pipeline([("EXPIRE", key, 86400) for key in UPDATED_KEYS])):
        print(f"no trigger: --finish completed before SIGINT, or the set-up exceeded TTL_SECONDS={TTL_SECONDS}")
        return []
    source.run_pipeline([("RPUSH", key, "y") if IS_CONTROL else ("LSET", key, 0, "y") for key in UPDATED_KEYS])
    time.sleep(max(0, expire_at_seconds + 1 - time.time()))
    source.run_command("CLIENT", "PAUSE", 3600000, "WRITE")
    exit_code, output = cluster.run_tool(*IMPORT_ARGUMENTS, "--finish", "--repair")
    return [f"--finish --repair exited with {exit_code}: {output[-240:]}"] if exit_code else []


if __name__ == "__main__":
    run_reproduction(reproduce)
