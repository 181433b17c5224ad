"""A redis-py client that sends only transactions never leaves a paused leader, even with timeouts.

--control sends a plain command after each error, as docs/clients.md advises.
"""

import signal
import time
from contextlib import suppress

from redis import RedisError
from redis.backoff import ExponentialWithJitterBackoff
from redis.cluster import RedisCluster
from redis.retry import Retry

from harness import IS_CONTROL, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    leader = cluster.require_leader()
    retry = Retry(ExponentialWithJitterBackoff(base=0.01, cap=0.2), 10)
    client = RedisCluster("127.0.0.1", leader.port, socket_timeout=1, socket_connect_timeout=0.5, retry=retry)
    client.set("key", 0)
    leader.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    start = time.monotonic()
    while time.monotonic() - start < 30:
        try:
            client.pipeline(transaction=True).set("key", 1).execute()
            print(f"written after {time.monotonic() - start:.1f} s")
            return []
        except RedisError as error:
            print(repr(error))
            if IS_CONTROL:
                with suppress(RedisError):
                    client.exists("key")
    return [f"no transaction succeeded in {time.monotonic() - start:.0f} s"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
