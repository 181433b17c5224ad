"""After the controllers have recovered without one shard and adopted it again, a running router never serves that
shard's slots.

Promise: docs/router.md, a router "stores nothing, and serves while all controllers are down"; docs/recovery.md, at the
loss of all controllers "The shards keep serving".
Trigger: two followers of shard 0 are cut off from the controllers. Shard 2 is added, returns a slot that it got from
shard 0, and gets one from shard 1. The controllers are then lost, and recovered while only those two nodes answer. The
other nodes return. --control recovers them while all nodes answer.
Cause: Rebuild.mergeShardRecords in internal/controller/clusterstate/rebuild.go lists the unknown shard of a recorded
migration as removed until it reports slots. mergeMap in internal/shardclient/routing_table.go sets isRemoved and never
clears it.
"""

import shutil
import time

from harness import IS_CONTROL, ROUTER_PORT, compute_slot, require_setup, run_reproduction, wait_until
from leads_support import drop_packets, find_key, open_connection, set_group_id, start_router

RETURNED_KEY, KEY, TIMEOUT_SECONDS = find_key(0, 2), find_key(1, 2), 30
CONTROLLER_GROUP_ID, FIRST_NODE_GROUP_ID = 4000, 4001


def read_through_router(port):
    connection = open_connection(port)
    try:
        return connection.run_command("GET", KEY)
    finally:
        connection.close()


def reproduce(cluster):
    new_nodes = [cluster.add_node(f"machine-{index}") for index in range(3)]
    group_ids = {node: FIRST_NODE_GROUP_ID + index for index, node in enumerate(cluster.shards[0])}
    for process, group_id in [
        *group_ids.items(),
        *((controller, CONTROLLER_GROUP_ID) for controller in cluster.controllers),
    ]:
        set_group_id(process, group_id)
    cluster.start_cluster()
    cluster.write_key(KEY, "value")
    start_router(cluster, seed_nodes=cluster.shards[0])
    leader = cluster.require_leader(RETURNED_KEY)
    followers = [node for node in cluster.shards[0] if node is not leader]
    controller_ports = ", ".join(str(controller.port) for controller in cluster.controllers)
    drop_packets(
        *(f"meta skgid {group_ids[node]} tcp dport {{ {controller_ports} }}" for node in followers),
        *(f"meta skgid {CONTROLLER_GROUP_ID} tcp dport {node.port + 1000}" for node in followers),
    )
    # The controllers could still send maps on the open connections.
    for node in followers:
        node.stop_process()
        node.start_process()
        time.sleep(2)
    cluster.require_tool("shard", "add", "--nodes", ",".join(node.address for node in new_nodes), seed=leader.address)
    for key, destination in [(RETURNED_KEY, 2), (RETURNED_KEY, 0), (KEY, 2)]:
        cluster.require_tool(
            "migrate", "--slots", compute_slot(key), "--to", destination, "--observe", "0s", seed=leader.address
        )
    require_setup(read_through_router(ROUTER_PORT) == b"value", "the router does not serve the moved slot")
    for controller in cluster.controllers:
        controller.stop_process()
        shutil.rmtree(controller.directory)
    silent_nodes = [] if IS_CONTROL else [node for node in cluster.nodes if node not in followers]
    for node in silent_nodes:
        node.stop_process()
    drop_packets()
    require_setup(cluster.find_leader(RETURNED_KEY, cluster.shards[0]), "shard 0 has no leader")
    for controller in cluster.controllers:
        controller.start_process()
    require_setup(
        wait_until(lambda: cluster.run_tool("recover-controllers", seed=followers[0].address)[0] == 0, 40),
        "the recovery failed",
    )
    print("recovered shards:", [shard["id"] for shard in cluster.get_status()["shards"]])
    for _ in range(4):
        print("during the outage:", read_through_router(ROUTER_PORT))
    for node in silent_nodes:
        node.start_process()
    require_setup(cluster.find_leader(KEY, new_nodes), "shard 2 has no leader")
    require_setup(
        wait_until(lambda: len(cluster.get_status()["shards"] or []) == 3, 30), "the controllers did not adopt shard 2"
    )
    start_router(cluster, probe_key=KEY, port=ROUTER_PORT - 1)
    if wait_until(lambda: read_through_router(ROUTER_PORT) == b"value", TIMEOUT_SECONDS):
        return []
    return [
        f"a new router serves {KEY}, and {TIMEOUT_SECONDS} s later the running one still answers "
        f"{read_through_router(ROUTER_PORT)}"
    ]


run_reproduction(reproduce, shard_count=2)
