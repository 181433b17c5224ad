"""SCRIPT LOAD through a router succeeds without reaching an added shard, if the router reads the map from nodes that
lack that shard.

Promise: docs/router.md, "SCAN, KEYS, DBSIZE, RANDOMKEY, FLUSHALL and SCRIPT cover the whole cluster. They miss no slot
that moves".
Trigger: the nodes of shard 0, the router's seeds, are cut off from the controllers. Shard 2 is added and gets a slot of
shard 1. A script is then loaded through the router, and called through a second one. --control cuts nothing off.
Cause: broadcastCommand in internal/router/script_commands.go lists the shards of the map of any node, and no shard
confirms that list.
"""

import time

from harness import IS_CONTROL, ROUTER_PORT, ErrorReply, compute_slot, require_setup, run_reproduction
from leads_support import drop_packets, find_key, open_connection, set_group_id, start_router

KEY = find_key(1, 2)
CONTROLLER_GROUP_ID, SEED_GROUP_ID = 4000, 4001


def reproduce(cluster):
    new_nodes = [cluster.add_node(f"machine-{index}") for index in range(3)]
    for controller in cluster.controllers:
        set_group_id(controller, CONTROLLER_GROUP_ID)
    for node in cluster.shards[0]:
        set_group_id(node, SEED_GROUP_ID)
    cluster.start_cluster()
    start_router(cluster, probe_key=find_key(0, 2), seed_nodes=cluster.shards[0])
    if not IS_CONTROL:
        drop_packets(
            *(f"meta skgid {SEED_GROUP_ID} tcp dport {controller.port}" for controller in cluster.controllers),
            *(f"meta skgid {CONTROLLER_GROUP_ID} tcp dport {node.port + 1000}" for node in cluster.shards[0]),
        )
    # The controllers could still send maps on the open connections.
    for node in cluster.shards[0]:
        node.stop_process()
        node.start_process()
        time.sleep(2)
    seed = cluster.shards[1][0].address
    cluster.require_tool("shard", "add", "--nodes", ",".join(node.address for node in new_nodes), seed=seed)
    cluster.require_tool("migrate", "--slots", compute_slot(KEY), "--to", 2, "--observe", "0s", seed=seed)
    digest = open_connection().run_command("SCRIPT", "LOAD", "return 1")
    if isinstance(digest, ErrorReply):
        return []
    second_router = start_router(cluster, probe_key=KEY, port=ROUTER_PORT - 1, seed_nodes=cluster.shards[1])
    reply = open_connection(second_router.port).run_command("EVALSHA", digest, 1, KEY)
    require_setup(reply == 1 or str(reply).startswith("NOSCRIPT"), f"EVALSHA failed: {reply}")
    return [] if reply == 1 else [f"SCRIPT LOAD succeeded, and EVALSHA on a slot of the added shard gets {reply}"]


run_reproduction(reproduce, shard_count=2)
