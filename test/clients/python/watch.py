"""Usage: python watch.py HOST:PORT KEY

Answers the lines "watch" and "commit" with redis-py, as node/watch.js does.
"""

import sys

from redis.backoff import ExponentialWithJitterBackoff
from redis.cluster import RedisCluster
from redis.exceptions import RedisError, WatchError
from redis.retry import Retry


def main() -> None:
    seed, key = sys.argv[1:]
    client = RedisCluster.from_url(f"redis://{seed}", retry=Retry(ExponentialWithJitterBackoff(base=0.01, cap=0.2), 10))
    pipeline, balance = client.pipeline(transaction=True), 0
    for line in sys.stdin:
        try:
            if line.strip() == "watch":
                pipeline.watch(key)
                balance = int(pipeline.get(key))
                print(balance, flush=True)
            else:
                pipeline.get(key)
                pipeline.multi()
                pipeline.set(key, balance - 30)
                pipeline.execute()
                print("committed", flush=True)
        except WatchError:
            print("aborted", flush=True)
        except RedisError as error:
            print(error, file=sys.stderr)
            print("failed", flush=True)


if __name__ == "__main__":
    main()
