"""On 20 Mbit/s beside six writers of 100 KB, redis-py applies an RPUSH of 1.9 MB twice. It takes 0.8 s alone.

Cause: its work is overestimated as 0.9 s, so it extends its deadline, stops catching up, and ends at about 2 s.
--control has no smaller writes.
"""

import contextlib
import itertools
import time

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from harness import IS_CONTROL, ROUTER_PORT, Cluster, run_reproduction
from upload_support import start_limited_cluster, start_writers

DURATION_SECONDS = 48


def reproduce(cluster: Cluster) -> list[str]:
    start_limited_cluster(cluster, megabits_per_second=20)
    start_writers(0 if IS_CONTROL else 6, 100_000)
    time.sleep(1)
    # The default retries also apply it twice. Their backoff only reduces the number of trials.
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=2, retry=Retry(NoBackoff(), 1))
    end = time.monotonic() + DURATION_SECONDS
    for index in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        key, byte_count, started_at = f"list-{index}", 1_850_000 + index % 3 * 50_000, time.monotonic()
        with contextlib.suppress(redis.RedisError):
            client.rpush(key, bytes(byte_count))
        seconds, length = time.monotonic() - started_at, client.llen(key)
        print(summary := f"one RPUSH of {byte_count} bytes took {seconds:.2f} s and left {length} elements")
        if length > 1:
            return [summary]
    return []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
