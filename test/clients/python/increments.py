"""Usage: python increments.py HOST:PORT

For each line "command|pipeline|transaction KEY..." on standard input, increments the keys with redis-py
in one request of that kind, and prints the reply or the error for each key as a JSON array.
"""

import json
import sys
from typing import Any

from redis.cluster import RedisCluster
from redis.exceptions import RedisError


def increment_keys(client: RedisCluster, kind: str, keys: list[str]) -> list[Any]:
    try:
        if kind == "command":
            return [client.incr(keys[0])]
        pipeline = client.pipeline(transaction=kind == "transaction")
        for key in keys:
            pipeline.incr(key)
        replies: list[Any] = pipeline.execute(raise_on_error=False)
    except RedisError as error:
        return [error] * len(keys)
    return replies


def main() -> None:
    client = RedisCluster.from_url(f"redis://{sys.argv[1]}")
    for line in sys.stdin:
        kind, *keys = line.split()
        print(json.dumps([str(reply) for reply in increment_keys(client, kind, keys)]), flush=True)


if __name__ == "__main__":
    main()
