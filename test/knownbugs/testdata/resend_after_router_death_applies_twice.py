"""redis-py resends INCR after its router has died between the commit and the reply, and it applies twice.

Cause: the resent command equals a new one. See journal/request-deduplication.md.

--control wraps the command in ONCE.
"""

import signal
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry

from harness import IS_CONTROL, ROUTER_PORT, Cluster, require_setup, run_reproduction, wait_until
from leads_support import read_key, start_router
from link_support import intercept_requests

KEY = "{t}count"


def reproduce(cluster: Cluster) -> list[str]:
    def should_forward(data: bytes) -> bool:
        if KEY.encode() in data:
            first_router.send_signal(signal.SIGSTOP)
        return True

    for node in cluster.nodes:
        intercept_requests(node, should_forward)
    cluster.start_cluster()
    first_router = start_router(cluster, "--request-timeout", "30s")
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=60, retry=Retry(ConstantBackoff(0.2), 300))
    prefix = ("ONCE", "{t}token", 600) if IS_CONTROL else ()
    with ThreadPoolExecutor(1) as executor:
        pending = executor.submit(client.execute_command, *prefix, "INCR", KEY)
        is_committed = wait_until(lambda: read_key(cluster, KEY) == b"1", 30)
        first_router.stop_process()
        start_router(cluster, "--request-timeout", "30s")
        count = pending.result()
    require_setup(is_committed, "the first INCR did not commit")
    return [] if count == 1 else [f"one call of INCR returned {count}"]


run_reproduction(reproduce, controller_count=1)
