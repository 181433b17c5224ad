"""While a shard has no leader, a read of valkey-go with SendToReplicas follows MOVED between two replicas without end.

Promise: docs/direct-connections.md, "go-redis and valkey-go handle those best", with its recommended options;
docs/guarantees.md, a request is held for at most 450 ms. Release 0.4.0 ends the read with an error
(--previous-release).
Trigger: the replicas lose their connections to each other, and still reach clients and controllers. --control kills two
replicas instead.
Cause: executeOnSlot in internal/server/follower_read.go turns Unavailable into MOVED if the view names another live
node. The former leader names a follower (View.selectPrimary), and the follower names the former leader. valkey-go has
no limit on redirects by default.
"""

import os
import sys
import time

from harness import (
    BINARY_DIRECTORY,
    IS_CONTROL,
    Connection,
    exchange_line,
    require_setup,
    run_reproduction,
    start_client,
    wait_until,
)
from leads_support import drop_packets

TIMEOUT_SECONDS = 30


def disconnect_peers(nodes):
    ports = ", ".join(str(node.port + 1000) for node in nodes)
    drop_packets(f"tcp dport {{ {ports} }}", f"tcp sport {{ {ports} }}")


def read_on_replica(node):
    connection = Connection(node.port)
    return connection.run_pipeline([("CLIENT", "SETINFO", "LIB-NAME", "valkey"), ("READONLY",), ("GET", "key")])[-1]


def reproduce(cluster):
    if "--previous-release" in sys.argv:
        for process in cluster.controllers + cluster.nodes:
            process.command[0] = os.environ["SLOTKV_0_4_BINARY"]
    cluster.start_cluster()
    cluster.write_key("key", "value")
    leader = cluster.require_leader()
    require_setup(
        wait_until(lambda: len(leader.run_command("CLUSTER", "SLOTS")[0][2:]) == 3, 60), "the slot map lacks a follower"
    )
    client = start_client(BINARY_DIRECTORY / "replicaread", "-seed", leader.address, "-timeout", f"{TIMEOUT_SECONDS}s")
    require_setup(exchange_line(client) == "value", "the first read failed")
    if IS_CONTROL:
        for node in [leader, next(node for node in cluster.nodes if node is not leader)]:
            node.stop_process()
    else:
        disconnect_peers(cluster.nodes)
    time.sleep(8)
    replies = {node.address: read_on_replica(node) for node in cluster.nodes if node.is_running()}
    result = exchange_line(client)
    print(result, replies)
    return (
        [f"GET got neither a value nor an error in {TIMEOUT_SECONDS} s; the replicas answer {replies}"]
        if result == "timeout"
        else []
    )


run_reproduction(reproduce)
