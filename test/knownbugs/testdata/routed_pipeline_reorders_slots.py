"""Through a router, a later write of a pipeline is visible while an earlier one on another slot has not run.

Trigger: the shard of the earlier write is paused.
Cause: each slot has its own queue, so that a failed shard delays no other.

--control gives both keys one hash tag.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, ROUTER_PORT, Connection, run_reproduction, wait_until
from user_support import run_long_pipeline

# The slots 3300 and 15495 are on shards 0 and 1.
DATA_KEY, FLAG_KEY = "{b}:data", "{b}:is-ready" if IS_CONTROL else "{a}:is-ready"


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    observer = Connection(ROUTER_PORT)
    for node in cluster.shards[0]:
        node.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        executor.submit(run_long_pipeline, Connection(ROUTER_PORT), [("SET", DATA_KEY, 1), ("SET", FLAG_KEY, 1)])
        is_flag_set = wait_until(lambda: observer.run_command("EXISTS", FLAG_KEY) == 1, 3)
    return [f"{FLAG_KEY} is set while the shard of {DATA_KEY} is paused"] if is_flag_set else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
