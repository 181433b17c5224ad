"""If a router dies during an outage of slot 0, the messages of one connection's scripts arrive in another order.

Cause: each script's slot then forwards its own messages.
See journal/bugs/requests/long-outage-reorders-script-messages.md.

--control keeps the router running.
"""

from clients_support import Subscriber, start_router
from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, require_setup, run_reproduction, wait_until
from migration_support import find_tag

SCRIPT = "return redis.call('PUBLISH', 'channel', ARGV[1])"
SLOTS = (16000, 9000, 16000, 9000)


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    router = start_router(cluster)
    subscriber = Subscriber(start_router(cluster, port=ROUTER_PORT - 1).port, "SUBSCRIBE", "channel")
    publisher = Connection(ROUTER_PORT)
    for node in cluster.shards[0]:
        node.stop_process()
    for index, slot in enumerate(SLOTS):
        reply = publisher.run_command("EVAL", SCRIPT, 1, find_tag(slot), index)
        if reply != 0:
            print(f"EVAL returned {reply}, so no order is promised")
            return []
    if not IS_CONTROL:
        router.stop_process()
    for node in cluster.shards[0]:
        node.start_process()
    require_setup(wait_until(lambda: len(subscriber.messages) == len(SLOTS), 120), "messages are missing")
    order = [int(payload) for _, payload in subscriber.messages]
    return [] if order == sorted(order) else [f"the messages arrived in the order {order}"]


run_reproduction(reproduce, shard_count=2, controller_count=1)
