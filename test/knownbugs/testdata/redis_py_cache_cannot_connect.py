"""redis-py 7.4 with its client-side cache enabled fails every command on a router.

Promise: "Client-side caching works" (docs/router.md), and redis-py 7.4 is a tested client (docs/clients.md). Neither
the faults of the libraries nor docs/from-valkey.md name an exception.

Trigger: Redis(protocol=3, cache_config=CacheConfig()). No fault.

Cause: redis-py requires the server "redis" in version 7.4 or later. HELLO reports 7.2.4 (CompatibleVersion and
DescribeServer in internal/server/session). By its source, redis-py refuses Valkey too.

--control runs the same client against Redis 8.8.
"""

import os
import subprocess

import redis
from redis.cache import CacheConfig

from clients_support import start_router
from harness import IS_CONTROL, ROUTER_PORT, WORK_DIRECTORY, Connection, require_setup, run_reproduction, wait_until


def reproduce(cluster):
    if IS_CONTROL:
        options = ["--bind", "127.0.0.1", "--port", str(ROUTER_PORT), "--dir", WORK_DIRECTORY, "--save", ""]
        subprocess.Popen([os.environ["REDIS_SERVER"], *options], stdout=subprocess.DEVNULL)
    else:
        cluster.start_cluster()
        start_router(cluster)
    writer = require_setup(wait_until(lambda: Connection(ROUTER_PORT), 30), "the server did not start")
    writer.run_command("SET", "key", "old")
    try:
        client = redis.Redis(port=ROUTER_PORT, protocol=3, cache_config=CacheConfig())
        require_setup(client.get("key") == b"old", "GET returned another value")
    except redis.ConnectionError as error:
        return [f"GET raised ConnectionError: {error}"]
    writer.run_command("SET", "key", "new")
    return [] if wait_until(lambda: client.get("key") == b"new", 5) else ["the cache stayed stale for 5 s"]


if __name__ == "__main__":
    run_reproduction(reproduce)
