"""After an outage of slot 0 of over 20 s, a connection's later message passes that of its earlier script.

Cause: the router stops forwarding a message after 20 s, and its slot forwards it without regard to other slots.

--control ends the outage after 4 s.
"""

import time

from harness import IS_CONTROL, ROUTER_PORT, Connection, compute_slot, require_setup, run_reproduction, wait_until
from limits_support import start_router

SCRIPT = "return redis.call('publish', 'c', 'first')"
KEY = next(key for key in (f"key-{number}" for number in range(100)) if compute_slot(key) >= 8192)
OUTAGE_SECONDS = 4 if IS_CONTROL else 21


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    subscriber, publisher = Connection(ROUTER_PORT), Connection(ROUTER_PORT)
    require_setup(isinstance(subscriber.run_command("SUBSCRIBE", "c"), list), "SUBSCRIBE failed")
    for node in cluster.shards[0]:
        node.stop_process()
    end = time.monotonic() + OUTAGE_SECONDS
    require_setup(publisher.run_command("EVAL", SCRIPT, 1, KEY) == 0, "the script failed")
    time.sleep(max(end - time.monotonic(), 0))
    for node in cluster.shards[0]:
        node.start_process()
    is_published = wait_until(lambda: isinstance(publisher.run_command("PUBLISH", "c", "second"), int), 30)
    require_setup(is_published, "PUBLISH failed")
    payload = subscriber.read_reply()[2]
    return [] if payload == b"first" else [f"the first message was {payload}"]


run_reproduction(reproduce, shard_count=2, controller_count=1)
