"""After a leader's pause, a pipeline of redis-py must not commit unwatched if its Redis object has no reference.

Trigger: a node's pipeline runs WATCH and GET. The leader pauses for 5 s, the RedisCluster writes a deposit,
Python collects garbage, the former leader resumes, and the pipeline commits.

Cause: the pipeline has no reference to its node's Redis object. When the node leaves the slot map, its finalizer
closes the socket. The pipeline reconnects silently, so the former leader must not forward the unwatched transaction.

--control keeps a reference to the Redis object.
"""

import gc
import signal
import time

from redis import RedisCluster, RedisError
from redis.backoff import ExponentialWithJitterBackoff
from redis.retry import Retry

from harness import IS_CONTROL, require_setup, run_reproduction, wait_until

KEY = "{player}:wallet"


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 100)
    leader = cluster.require_leader(KEY)
    retry = Retry(ExponentialWithJitterBackoff(base=0.01, cap=0.2), 10)
    client = RedisCluster("127.0.0.1", leader.port, socket_timeout=1, socket_connect_timeout=0.5, retry=retry)
    client.exists(KEY)
    node_client = client.get_redis_connection(client.get_node_from_key(KEY))
    pipeline = node_client.pipeline()
    if not IS_CONTROL:
        del node_client
    pipeline.watch(KEY)
    balance = int(pipeline.get(KEY))
    leader.send_signal(signal.SIGSTOP)
    time.sleep(5)
    client.set(KEY, 1100)
    gc.collect()
    leader.send_signal(signal.SIGCONT)
    require_setup(wait_until(cluster.is_healthy, 60), "the former leader did not rejoin")
    pipeline.multi()
    try:
        outcome = pipeline.set(KEY, balance - 30).execute()
    except RedisError as error:
        outcome = repr(error)
    print(outcome)
    if client.get(KEY) == b"70":
        return [f"execute() returned {outcome}, and the wallet has 70 after a deposit of 1000"]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
