"""A router never invalidates a tracked key while its leader is paused and the router reaches no other replica.

Promise: docs/router.md, "Client-side caching works"; docs/design/shard-streams.md, the call of a tracked key "ends when
an event may have been missed: at a cutover, a failover or the loss of the stream".
Trigger: the router loses its links to both followers, and the leader is paused. Another client writes the key on the
new leader.
--control cuts the router's link to the leader instead of pausing it.
Cause: isReplyUnlikely in internal/shardclient/replicas.go ends a listener only once another leader is known. The paused
node's kernel acknowledges the pings, so the unresponsive stream stays open.
"""

import select
import signal
import time

from harness import IS_CONTROL, require_setup, run_reproduction
from leads_support import drop_packets, open_connection, start_router

ROUTER_GROUP_ID, TIMEOUT_SECONDS = 4000, 45


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster, group_id=ROUTER_GROUP_ID)
    cluster.write_key("key", "old")
    connection = open_connection()
    connection.run_pipeline([("HELLO", 3), ("CLIENT", "TRACKING", "ON")])
    require_setup(connection.run_command("GET", "key") == b"old", "the tracked read failed")
    time.sleep(1)
    leader = cluster.require_leader()
    followers = [node for node in cluster.nodes if node is not leader]
    unreachable_ports = [node.port for node in (cluster.nodes if IS_CONTROL else followers)]
    drop_packets(*(f"meta skgid {ROUTER_GROUP_ID} tcp dport {port}" for port in unreachable_ports))
    # The followers' announcements would still arrive on the open streams.
    for node in followers:
        node.stop_process(signal.SIGTERM)
        node.start_process()
        time.sleep(2)
    if not IS_CONTROL:
        require_setup(not select.select([connection.socket], [], [], 0)[0], "the key was invalidated before the pause")
    leader.send_signal(signal.SIGSTOP)
    new_leader = require_setup(cluster.find_leader("key", followers), "no follower became the leader")
    require_setup(new_leader.run_command("SET", "key", "new") == "OK", "the write failed")
    written_at = time.monotonic()
    if select.select([connection.socket], [], [], TIMEOUT_SECONDS)[0]:
        print(f"received {connection.socket.recv(100)} after {time.monotonic() - written_at:.1f} s")
        return []
    return [
        f"{TIMEOUT_SECONDS} s after an acknowledged write, the client has no invalidation, and PING returns "
        f"{connection.run_command('PING')}"
    ]


run_reproduction(reproduce)
