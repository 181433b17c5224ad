"""Usage: python counters.py HOST:PORT KEY...

Increments each key in its own thread with redis-py, and checks every reply. A line on standard
input switches to ONCE with retries, and the end of the input stops the threads.
"""

import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from threading import Event
from typing import Any

from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError

INCREMENT_SCRIPT = "return redis.call('INCR', KEYS[1])"
RETRY_DELAY_SECONDS = 0.02


def increment_in_pipeline(client: RedisCluster, key: str, *, is_transaction: bool) -> list[Any]:
    pipeline = client.pipeline(transaction=is_transaction)
    for _ in range(2 if is_transaction else 1):
        pipeline.incr(key)
    replies: list[Any] = pipeline.execute()
    return replies


def increment_once(client: RedisCluster, key: str, token: str) -> list[Any]:
    """Returns no reply after an error, so that the caller repeats token."""
    try:
        return [client.execute_command("ONCE", token, 600, "INCR", key)]
    except (RedisError, RedisClusterException):
        time.sleep(RETRY_DELAY_SECONDS)
        return []


def run_counter(client: RedisCluster, key: str, tolerance: Event, stop: Event) -> None:
    incrementers: list[Callable[[], list[Any]]] = [
        lambda: [client.incr(key)],
        lambda: increment_in_pipeline(client, key, is_transaction=True),
        lambda: increment_in_pipeline(client, key, is_transaction=False),
        lambda: [client.eval(INCREMENT_SCRIPT, 1, key)],
    ]
    expected = 1
    for increment in cycle(incrementers):
        if stop.is_set():
            return
        for reply in increment_once(client, key, f"{key}:{expected}") if tolerance.is_set() else increment():
            if reply != expected:
                raise AssertionError(f"key {key} returned {reply}, expected {expected}")
            expected += 1


def main() -> None:
    seed, *keys = sys.argv[1:]
    client, tolerance, stop = RedisCluster.from_url(f"redis://{seed}"), Event(), Event()
    with ThreadPoolExecutor(len(keys)) as executor:
        counters = [executor.submit(run_counter, client, key, tolerance, stop) for key in keys]
        for _ in sys.stdin:
            # redis-py chooses this node by chance, and the test then kills it.
            client.set_default_node(client.get_node_from_key(keys[0]))
            tolerance.set()
            print("tolerating faults", flush=True)
        stop.set()
        for counter in counters:
            counter.result()


if __name__ == "__main__":
    main()
