"""After a WATCH has failed, the next transaction of redis-py's pooled connection fails, although it is unrelated.

Cause: the library sends no UNWATCH, exactly like a client that continues without its watch.
See journal/bugs/transactions/refused-watch-fails-unrelated-transaction.md.

--control watches keys of one slot, which succeeds.
"""

import contextlib

import redis

from harness import IS_CONTROL, ROUTER_PORT, Cluster, run_reproduction
from leads_support import start_router


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    start_router(cluster, "--request-timeout", "30s")
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=60)
    with contextlib.suppress(redis.ResponseError), client.pipeline() as pipeline:
        pipeline.watch("{a}wallet", "{a}order" if IS_CONTROL else "{b}order")
    try:
        client.pipeline().incr("{c}count").execute()
    except (redis.WatchError, redis.exceptions.ExecAbortError) as error:
        return [f"an unrelated transaction raised {error!r}"]
    return []


run_reproduction(reproduce, controller_count=1)
