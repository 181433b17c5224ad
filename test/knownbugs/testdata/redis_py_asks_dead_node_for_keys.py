"""redis-py keeps failing commands such as ZUNIONSTORE on a healthy shard after a node of another shard has died.

Cause: it sends COMMAND GETKEYS to one fixed node.

--control kills no node.
"""

import redis

from harness import IS_CONTROL, run_reproduction, wait_until


def reproduce(cluster):
    cluster.start_cluster()
    client = redis.RedisCluster("127.0.0.1", cluster.nodes[0].port)
    default_node = next(node for node in cluster.nodes if node.port == client.get_default_node().port)
    key = next(key for key in "ab" if cluster.require_leader(key) is not default_node)
    client.zadd(key, {"member": 1})
    if not IS_CONTROL:
        default_node.stop_process()

    def is_command_answered():
        try:
            return client.zunionstore(key, [key]) == 1
        except redis.ConnectionError:
            return False

    return [] if wait_until(is_command_answered, 15) else ["ZUNIONSTORE has raised ConnectionError for 15 s"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
