"""import live --finish reports a difference in an equal HyperLogLog whose key has a long name.

Cause: MEMORY USAGE includes the name, so compareKeys takes comparePages, which does not compare sketches by registers.

--control uses a short name.
"""

import signal
import subprocess
import time

from harness import BINARY_DIRECTORY, IS_CONTROL, WORK_DIRECTORY, run_reproduction, start_valkey

SOURCE_PORT, KEY = 24000, "v" * (10 if IS_CONTROL else 70_000)


def reproduce(cluster):
    cluster.start_cluster()
    _, source = start_valkey(SOURCE_PORT, "--repl-diskless-sync-delay", 0)
    source.run_command("SET", "key", 1)
    arguments = [
        "import",
        "live",
        "--source",
        f"127.0.0.1:{SOURCE_PORT}",
        "--dir",
        WORK_DIRECTORY / "import",
        "--follow-primary",
    ]
    importer = subprocess.Popen(
        [BINARY_DIRECTORY / "slotkv", *arguments, "--seed", cluster.nodes[0].address], stderr=subprocess.DEVNULL
    )
    time.sleep(8)
    source.run_command("PFADD", KEY, "player")
    source.run_command("PFCOUNT", KEY)
    time.sleep(3)
    importer.send_signal(signal.SIGINT)
    importer.wait()
    exit_code, output = cluster.run_tool(*arguments, "--finish")
    return (
        [f"--finish exited with {exit_code}: {[line[:60] for line in output.splitlines() if 'differ' in line]}"]
        if exit_code
        else []
    )


run_reproduction(reproduce, controller_count=1)
