"""Usage: python transactions.py HOST:PORT KEY

For each line on standard input, increments KEY twice in one transaction of redis-py. It prints
the value, and the number of redirects after which redis-py has slept.
"""

import sys

from redis.backoff import NoBackoff
from redis.cluster import RedisCluster
from redis.retry import Retry

DEFAULT_RETRY_COUNT = 3


class CountingBackoff(NoBackoff):
    sleep_count = 0

    def compute(self, failures: int) -> float:
        CountingBackoff.sleep_count += 1  # Each pipeline has its own copy of the backoff.
        return super().compute(failures)


def main() -> None:
    seed, key = sys.argv[1:]
    client = RedisCluster.from_url(f"redis://{seed}", retry=Retry(CountingBackoff(), DEFAULT_RETRY_COUNT))
    for _ in sys.stdin:
        pipeline = client.pipeline(transaction=True)
        pipeline.incr(key)
        pipeline.incr(key)
        print(pipeline.execute()[-1], CountingBackoff.sleep_count, flush=True)


if __name__ == "__main__":
    main()
