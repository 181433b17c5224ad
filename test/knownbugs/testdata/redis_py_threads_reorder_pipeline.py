"""The writes of a redis-py pipeline to one key take effect out of order if threads share the RedisCluster.

Trigger: cutovers.

Cause: another thread's MOVED changes the slot map while the pipeline assigns a node to each command.

--control gives each thread its own RedisCluster.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from redis.cluster import RedisCluster

from harness import IS_CONTROL, compute_slot, run_reproduction

DURATION_SECONDS, THREAD_COUNT, COMMAND_COUNT = 20, 6, 100


def reproduce(cluster):
    cluster.start_cluster()
    seed = {"host": "127.0.0.1", "port": cluster.nodes[0].port}
    deadline, shared_client, failures = time.monotonic() + DURATION_SECONDS, RedisCluster(**seed), []

    def is_running():
        return not failures and time.monotonic() < deadline

    def send_pipelines(key):
        client = RedisCluster(**seed) if IS_CONTROL else shared_client
        while is_running():
            pipeline = client.pipeline()
            for _ in range(COMMAND_COUNT):
                pipeline.incr(key)
            if (replies := pipeline.execute()) != sorted(replies):
                failures.append(f"the first INCR of a pipeline returned {replies[0]}, and the last {replies[-1]}")

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        futures = [executor.submit(send_pipelines, f"{{player}}:{index}") for index in range(THREAD_COUNT)]
        destination = 0
        while is_running():
            destination = 1 - destination
            cluster.require_tool("migrate", "--slots", compute_slot("player"), "--to", destination, "--observe", "0s")
            time.sleep(0.2)
    for future in futures:
        future.result()
    return failures


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
