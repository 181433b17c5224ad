"""At a failover of one shard and an outage of another, DBSIZE takes over 2 s, and redis-py resends its pipeline.

Cause: it visits the shards one after another, each with a whole timeout. --control has SCRIPT LOAD in its place.
"""

import signal
import time

import redis

from harness import IS_CONTROL, ROUTER_PORT, Cluster, require_setup, run_reproduction
from leads_support import start_router


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    router = start_router(cluster)
    leader = cluster.require_leader("b")
    require_setup(leader in cluster.shards[0], "the key b is not on shard 0")
    require_setup(cluster.require_leader("a") in cluster.shards[2], "the key a is not on shard 2")
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=2)
    client.dbsize()
    for node in (leader, *cluster.shards[1]):
        node.send_signal(signal.SIGSTOP)
    pipeline, started_at = client.pipeline(transaction=False), time.monotonic()
    pipeline.incr("a")
    if IS_CONTROL:
        pipeline.script_load("return 1")
    else:
        pipeline.dbsize()
    print(pipeline.execute(raise_on_error=False), f"after {time.monotonic() - started_at:.2f} s")
    count = int(router.run_command("GET", "a"))
    return [f"one INCR applied {count} times"] if count > 1 else []


run_reproduction(reproduce, shard_count=3, controller_count=1)
