"""Idle relayed streams of a read-only user fill a leader's peer port, so the controllers cannot start a migration from
it.

Promise: docs/design/clients.md, "Connections and open files": "silent connections exclude neither probes nor peers",
and the peer port has its own part of the reserve. docs/security.md: a read-only user only reads.
Trigger: 1,100 connections to a follower send SHARDSTREAM with RELAY, and then nothing. With --control they omit RELAY.
Cause: relayShardStream (internal/server/shard_stream_relay.go) opens a connection to the leader's peer port for each,
without a limit. A hijacked connection counts toward Quota.NodePeerConnections (at most 1,024) and is never evicted, so
ConnectionLimiter.admitConnection (internal/base/descriptors) closes each new connection of a peer or controller.
"""

import time

from harness import IS_CONTROL, compute_slot, run_reproduction
from limits_support import ShardStream, find_leader_as, start_secured_cluster


def reproduce(cluster):
    start_secured_cluster(cluster)
    leader = find_leader_as(cluster, "game")
    source = next(index for index, shard in enumerate(cluster.shards) if leader in shard)
    follower = next(node for node in cluster.shards[source] if node is not leader)
    streams = []
    for _ in range(1100):
        streams.append(ShardStream(follower.port, "viewer", options=() if IS_CONTROL else ("RELAY",)))
        time.sleep(0.005)
    violations = []
    for arguments in (
        ("ok-to-stop", "--machine", "machine-0", "--reserve", 0),
        ("migrate", "--slots", compute_slot("key"), "--to", 1 - source),
    ):
        exit_code, output = cluster.run_tool(*arguments, timeout_seconds=25)
        if exit_code != 0:
            violations.append(f"{arguments[0]}: {output[-200:]}")
    print("warnings:", cluster.get_status()["warnings"])
    return violations


run_reproduction(reproduce, shard_count=2)
