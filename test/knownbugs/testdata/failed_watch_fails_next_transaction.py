"""After a WATCH that a failed shard has refused, the next transaction of redis-py on a healthy shard raises WatchError.

Cause: a failed WATCH makes the connection's next EXEC return null, so that no update commits unwatched. redis-py and
go-redis send no UNWATCH after a failed WATCH, and return the connection to their pool.

--control sends the WATCH while its shard is healthy.
"""

import signal

import redis

from clients_support import start_router
from harness import IS_CONTROL, ROUTER_PORT, require_setup, run_reproduction


def reproduce(cluster):
    cluster.start_cluster()
    failed_key, healthy_key = "{b}:wallet", "{a}:wallet"  # The slots 3300 and 15495 are on shards 0 and 1.
    start_router(cluster)
    client = redis.Redis.from_url(f"redis://127.0.0.1:{ROUTER_PORT}")
    client.mset({failed_key: 100})
    client.mset({healthy_key: 100})

    def spend_coin(key):
        def queue_update(pipeline):
            balance = int(pipeline.get(key))
            pipeline.multi()
            pipeline.set(key, balance - 1)

        client.transaction(queue_update, key)

    def add_coin(key):
        client.pipeline().incr(key).execute()

    if not IS_CONTROL:
        for node in cluster.shards[0]:
            node.send_signal(signal.SIGSTOP)
    violations = []
    for update in (spend_coin, add_coin):
        try:
            spend_coin(failed_key)
            require_setup(IS_CONTROL, "the paused shard has answered")
        except redis.RedisError as error:
            print(f"WATCH {failed_key}: {type(error).__name__}: {error}")
            require_setup(not IS_CONTROL, "the healthy shard has failed")
        try:
            update(healthy_key)
        except redis.RedisError as error:
            violations.append(
                f"{update.__name__} of {healthy_key} on the healthy shard raised {type(error).__name__}: {error}"
            )
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
