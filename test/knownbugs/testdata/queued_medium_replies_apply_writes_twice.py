"""Without any fault, redis-py with a timeout of 2 s applies a transaction twice through a router.

Trigger: 300 clients each increment a counter and read 300 KB in one transaction, and tc limits the nodes' replies to
the router to 200 Mbit/s.
Cause: a node refuses no request for its queue of unsent replies, and the router waits for a reply that has begun.

--control has the same link, and 30 clients.
"""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import redis

from clients_support import start_router
from harness import BASE_PORT, IS_CONTROL, ROUTER_PORT, require_setup, run_reproduction

VALUE_BYTES, CLIENT_COUNT = 300_000, 30 if IS_CONTROL else 300
CLIENT_TIMEOUT_SECONDS = 2


def limit_link():
    for command in (
        "qdisc add dev lo root handle 1: htb default 1",
        "class add dev lo parent 1: classid 1:2 htb rate 200mbit quantum 60000",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {BASE_PORT} 0xfff8 flowid 1:2",
    ):
        subprocess.run(["tc", *command.split()], check=True)


def run_transaction(tag, barrier):
    """Returns whether the transaction has succeeded."""
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=CLIENT_TIMEOUT_SECONDS)
    client.ping()
    barrier.wait()
    try:
        client.pipeline().incr(f"{tag}:counter").get(f"{tag}:state").execute()
    except redis.RedisError:
        return False
    return True


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster)
    tags = [f"{{{index}}}" for index in range(CLIENT_COUNT)]
    for tag in tags:
        require_setup(router.run_command("SET", f"{tag}:state", bytes(VALUE_BYTES)) == "OK", "SET failed")
    limit_link()
    barrier = threading.Barrier(CLIENT_COUNT)
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        success_count = sum(executor.map(run_transaction, tags, [barrier] * CLIENT_COUNT))
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    repeated_count = sum(int(router.run_command("GET", f"{tag}:counter") or 0) > 1 for tag in tags)
    print(f"{success_count} of {CLIENT_COUNT} transactions succeeded")
    return [f"{repeated_count} of {CLIENT_COUNT} transactions applied more than once"] if repeated_count else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1GiB")
