"""A write with over 2 s of work of its own outlasts the client timeout that the manual advises, and applies twice.

Trigger: the client keeps its connection open, as ioredis does after `commandTimeout`. A close would fence the write.
Cause: the router does not fence a request that has had 0.9 s of work, because it could then never succeed.
See journal/request-deduplication.md.

--control wraps the script in ONCE.
"""

from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, run_reproduction, wait_until
from leads_support import read_key

SCRIPT = "for _ = 1, tonumber(ARGV[1]) do end return redis.call('INCR', KEYS[1])"
open_connections: list[Connection] = []


def exceeds_timeout(key: str, iteration_count: int) -> bool:
    prefix = ("ONCE", f"{{{key}}}token", 600) if IS_CONTROL else ()
    connection = Connection(ROUTER_PORT, 2)
    open_connections.append(connection)
    try:
        connection.run_command(*prefix, "EVAL", SCRIPT, 1, key, iteration_count)
    except TimeoutError:
        return True
    return False


def reproduce(cluster: Cluster) -> list[str]:
    for node in cluster.nodes:
        node.command += ["--script-time-limit", "60s"]
    cluster.start_cluster()
    cluster.start_router()
    for exponent in range(22, 32):
        key = f"count{exponent}"
        if exceeds_timeout(key, 1 << exponent) and wait_until(lambda key=key: read_key(cluster, key) == b"1", 20):
            exceeds_timeout(key, 1 << exponent)
            is_repeated = wait_until(lambda key=key: read_key(cluster, key) == b"2", 20)
            return ["a script that was resent after a timeout of 2 s applied twice"] if is_repeated else []
    return []


run_reproduction(reproduce, controller_count=1)
