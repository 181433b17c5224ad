"""A subscriber that reconnects while the router refuses SUBSCRIBE stays connected and never gets a message again.

Promise: "A failure or a router's restart can lose some" messages (docs/router.md), with a client's standalone class and
default options (docs/clients.md). Here all later messages are lost, although the cluster is healthy.

Trigger: ioredis reconnects and repeats its subscription, here after SIGTERM and a start of the router, while the shard
of slot 0 has no majority for 8 s. go-redis (PubSub.Channel) stays silent too, and reports nothing. redis-py raises one
error and stays unsubscribed.

Cause: handleSubscribe (internal/router/subscriptions.go) answers UNAVAILABLE if any channel is refused or not confirmed
within 1.8 s, drops them all, and keeps the connection. SUBSCRIBE cannot fail that way in Valkey, so these libraries
never repeat their resubscription. A node disconnects such a client (disconnectIdleSubscriber in
internal/server/pubsub.go); the router does not.

--control restarts the router without the outage.
"""

import json
import signal
import time
from pathlib import Path

from clients_support import start_router
from harness import IS_CONTROL, exchange_line, require_setup, run_reproduction, start_client, wait_until

RECOVERY_SECONDS = 30


def reproduce(cluster):
    cluster.start_cluster()
    router = start_router(cluster)
    client = start_client("node", Path(__file__).with_name("channel_subscriber.cjs"), router.port)

    def is_delivered(payload):
        router.run_command("PUBLISH", "player:0", payload)
        return payload in json.loads(exchange_line(client))["payloads"]

    exchange_line(client)
    require_setup(wait_until(lambda: is_delivered("before"), 10), "the subscriber gets no message before the restart")
    stopped_nodes = [] if IS_CONTROL else cluster.shards[0][:2]
    for node in stopped_nodes:
        node.stop_process()
    router.stop_process(signal.SIGTERM)
    router.start_process()
    time.sleep(8)
    for node in stopped_nodes:
        node.start_process()
    require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not recover")
    if wait_until(lambda: is_delivered("after"), RECOVERY_SECONDS):
        return []
    state = json.loads(exchange_line(client))
    return [
        f"the subscriber got no message for {RECOVERY_SECONDS} s of a healthy cluster, with the status "
        f"{state['status']!r}"
        f" and the errors {state['errors']}; PUBLISH returns {router.run_command('PUBLISH', 'player:0', 'last')}"
    ]


if __name__ == "__main__":
    run_reproduction(reproduce)
