"""Through a router, the reply that grants a lock precedes the invalidation of a write that was acknowledged before it.

The lock's holder then reads an outdated value from its client-side cache. Valkey sends the invalidation first.
Cause: an invalidation travels in a call of its own, and is queued behind the replies that are due.
The router compensates for that only in the slot of the lock.

--control puts the lock in the slot of the key.
"""

import time

from clients_support import start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, encode_command, require_setup, run_reproduction

RUN_SECONDS = 20
KEY, LOCK = "{player}:wallet", "{player}:lock" if IS_CONTROL else "lock"


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    writer, cache = Connection(ROUTER_PORT), Connection(ROUTER_PORT)
    cache.run_command("HELLO", 3)
    require_setup(cache.run_command("CLIENT", "TRACKING", "ON") == "OK", "CLIENT TRACKING failed")
    end_time = time.monotonic() + RUN_SECONDS
    while time.monotonic() < end_time:
        cache.run_command("GET", KEY)
        require_setup(isinstance(writer.run_command("INCR", KEY), int), "INCR failed")
        cache.socket.sendall(encode_command("SET", LOCK, 1))
        if cache.read_reply() == "OK":
            return ["the reply preceded the invalidation of an acknowledged write"]
        while cache.read_reply() != "OK":
            pass
    return []


if __name__ == "__main__":
    run_reproduction(reproduce)
