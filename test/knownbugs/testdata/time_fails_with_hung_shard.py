"""Through a router, TIME gets UNAVAILABLE on some connections while one of two shards hangs.

Cause: a transaction without keys keeps its connection's slot, and an idle stream counts as having a leader.

--control pauses no shard.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, ErrorReply, require_setup, run_reproduction, wait_until
from leads_support import find_key, open_connection, start_router

FORMS = {"TIME": [("TIME",)], "TIME in a transaction": [("MULTI",), ("TIME",), ("EXEC",)]}


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    router = start_router(cluster)
    require_setup(wait_until(lambda: router.run_command("EXISTS", find_key(1, 2)) == 0, 60), "shard 1 does not serve")
    connections = [open_connection() for _ in range(8)]
    time.sleep(3)
    for node in [] if IS_CONTROL else cluster.shards[1]:
        node.send_signal(signal.SIGSTOP)
    time.sleep(5)
    violations = []
    with ThreadPoolExecutor(len(connections)) as executor:
        for name, commands in FORMS.items():
            results = [executor.submit(connection.run_pipeline, commands) for connection in connections]
            if error_count := sum(isinstance(result.result()[-1], ErrorReply) for result in results):
                violations.append(f"{name} failed on {error_count} of {len(connections)} connections")
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2, controller_count=1)
