"""Usage: python conflicts.py cluster|connection HOST:PORT KEY

Runs the transactions of node/conflicts.js with redis-py.
"""

import contextlib
import sys
import time

from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError, WatchError


def main() -> None:
    form, seed, key = sys.argv[1:]
    cluster = RedisCluster.from_url(f"redis://{seed}")

    def run_transaction(write_count: int, counter_key: str) -> None:
        cluster.exists(key)
        client = cluster if form == "cluster" else cluster.get_redis_connection(cluster.get_node_from_key(key))
        with client.pipeline(transaction=True) as pipeline, contextlib.suppress(WatchError):
            pipeline.watch(key)
            for _ in range(write_count):
                pipeline.incr(key)
            pipeline.multi()
            pipeline.incr(counter_key)
            pipeline.execute()

    while True:
        try:
            run_transaction(40, f"{key}:violations")
            run_transaction(0, f"{key}:commits")
        except (RedisError, RedisClusterException):
            time.sleep(0.02)


if __name__ == "__main__":
    main()
