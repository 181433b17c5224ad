"""Usage: python routed.py standalone|cluster HOST:PORT OWN_TAG SHARED_TAG CA_FILE TIMEOUT_SECONDS

Runs the operations of router_test.go with redis-py, as node/routed.js does.
"""

import sys
from typing import Any

from redis import Redis
from redis.cluster import RedisCluster
from redis.exceptions import RedisError, WatchError


def run_operation(client: Redis | RedisCluster, name: str, own_tag: str, shared_tag: str) -> str:
    if name == "increment":
        return str(client.incr(f"{own_tag}counter"))
    pipeline: Any = client.pipeline(transaction=name == "purchase")
    with pipeline:
        if name == "pipeline":
            key = f"{own_tag}list"
            return " ".join(map(str, pipeline.llen(key).rpush(key, "a").llen(key).rpush(key, "b").execute()))
        key = f"{shared_tag}balance"
        pipeline.watch(key)
        value = int(pipeline.get(key) or 0)
        pipeline.multi()
        pipeline.set(key, value + 1)
        pipeline.execute()
        return "committed"


def main() -> None:
    mode, address, own_tag, shared_tag, authority_file, timeout_seconds = sys.argv[1:]
    url = f"rediss://{address}?ssl_ca_certs={authority_file}" if authority_file else f"redis://{address}"
    options: dict[str, Any] = {"socket_timeout": float(timeout_seconds)} if float(timeout_seconds) else {}
    client = RedisCluster.from_url(url, **options) if mode == "cluster" else Redis.from_url(url, **options)
    for line in sys.stdin:
        try:
            print(run_operation(client, line.strip(), own_tag, shared_tag), flush=True)
        except WatchError:
            print("aborted", flush=True)
        except RedisError as error:
            print(f"failed: {error!r}", flush=True)


if __name__ == "__main__":
    main()
