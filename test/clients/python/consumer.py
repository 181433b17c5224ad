"""Usage: python consumer.py HOST:PORT KEY

Pops with redis-py, as node/consumer.js does.
"""

import contextlib
import sys
import threading

from redis.cluster import RedisCluster
from redis.exceptions import RedisError


def main() -> None:
    seed, key = sys.argv[1:]
    client = RedisCluster.from_url(f"redis://{seed}")
    received_count = 0

    def print_counts() -> None:
        for _ in sys.stdin:
            print(received_count, flush=True)

    threading.Thread(target=print_counts, daemon=True).start()
    while True:
        with contextlib.suppress(RedisError):
            received_count += client.blpop([key], 30) is not None


if __name__ == "__main__":
    main()
