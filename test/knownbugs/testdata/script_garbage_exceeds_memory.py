"""The garbage of scripts takes a node slightly beyond --memory.

Cause: see journal/bugs/requests/script-garbage-exceeds-memory.md. --control copies strings of 4 KB instead of 4 MB.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, Connection, require_setup, run_reproduction

CLIENT_COUNT, LOAD_SECONDS, STRING_BYTES = 16, 10, 4000 if IS_CONTROL else 4_000_000
SOURCE = "local text = string.rep('x', ARGV[1]) for index = 1, 50 do local copy = text .. index end return 1"


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    leader = cluster.require_leader()
    deadline = time.monotonic() + LOAD_SECONDS

    def run_scripts(index: int) -> int:
        connection, success_count = Connection(leader.port), 0
        while time.monotonic() < deadline:
            success_count += connection.run_command("EVAL", SOURCE, 1, f"key:{index}", STRING_BYTES) == 1
            time.sleep(0.01)
        return success_count

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        require_setup(sum(executor.map(run_scripts, range(CLIENT_COUNT))), "no script succeeded")
    return leader.check_memory("VmHWM", 1)


run_reproduction(reproduce, controller_count=1)
