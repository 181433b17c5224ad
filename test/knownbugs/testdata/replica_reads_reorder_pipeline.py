"""With reads from followers, redis-py and valkey-go run a pipeline's reads and writes out of order, without any fault.

Cause: they send its reads to a follower and its writes to the leader at the same time.

--control runs only the transactions, which docs/clients.md recommends.
"""

import sys

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    exchange_line,
    require_setup,
    run_reproduction,
    start_client,
    wait_until,
)

PROGRAM = """
import sys
from redis.cluster import LoadBalancingStrategy, RedisCluster
client = RedisCluster.from_url(f"redis://{sys.argv[1]}", load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN)
key = "{player}:wallet"
for _ in sys.stdin:
    with client.pipeline(transaction=sys.argv[2] == "True") as pipeline:
        print(*map(int, pipeline.get(key).incr(key).get(key).execute()), flush=True)
"""
KEY, PIPELINE_COUNT = "{player}:wallet", 200


def count_reorderings(address, is_transaction):
    programs = {
        "redis-py": (sys.executable, "-c", PROGRAM, address, is_transaction),
        "valkey-go": (BINARY_DIRECTORY / "replicapipeline", "-seed", address, f"-transaction={is_transaction}"),
    }
    counts = {}
    for name, program in programs.items():
        client = start_client(*program)
        replies = [map(int, exchange_line(client).split()) for _ in range(PIPELINE_COUNT)]
        counts[name] = sum(not before + 1 == written == after for before, written, after in replies)
    return counts


def reproduce(cluster):
    cluster.start_cluster()
    cluster.write_key(KEY, 0)
    leader = cluster.require_leader(KEY)
    require_setup(
        wait_until(lambda: len(leader.run_command("CLUSTER", "SLOTS")[0][2:]) == 3, 60), "the slot map lacks a follower"
    )
    require_setup(not any(count_reorderings(leader.address, True).values()), "a transaction was reordered")
    counts = {} if IS_CONTROL else count_reorderings(leader.address, False)
    return [f"{name} reordered {count} of {PIPELINE_COUNT} pipelines" for name, count in counts.items() if count]


if __name__ == "__main__":
    run_reproduction(reproduce)
