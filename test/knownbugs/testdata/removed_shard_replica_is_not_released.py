"""A node never releases its replica of a removed shard, so it is unusable as a spare.

Trigger: the node is down while every replica of its shard is replaced and the shard is removed.

Cause: none of the peers that the node knows has the record of the shard's retirement.

--control starts the node again before its shard is removed.
"""

import time

from harness import IS_CONTROL, run_reproduction, wait_until


def reproduce(cluster):
    spares = [cluster.add_node(f"machine-{index}") for index in range(3)]
    for node in cluster.nodes:
        node.mount_disk("size=2g")
    cluster.start_cluster()
    absent = cluster.shards[1][0]

    def get_warnings(text):
        return [warning for warning in cluster.get_status()["warnings"] or [] if text in warning]

    absent.stop_process()
    wait_until(lambda: get_warnings("is down"), 60)
    for node, spare in zip(cluster.shards[1], spares, strict=True):
        cluster.require_tool("replica", "replace", node.address, "--with", spare.address)
    if IS_CONTROL:
        absent.start_process()
        time.sleep(10)
    cluster.require_tool("shard", "drain", 1)
    cluster.require_tool("shard", "remove", 1)
    time.sleep(3)
    absent.start_process()
    time.sleep(20)
    print(cluster.get_status()["warnings"])
    return get_warnings(f"{absent.address} keeps its replica")


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
