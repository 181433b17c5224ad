"""A pop over two slots takes the element of its second key, although the first has had one for longer.

Trigger: between the router's check and its pop, another client empties the second key, and fills the first and then
the second. --control does so before the pop starts.
Cause: no lock spans slots. See journal/bugs/requests/cross-slot-pop-inverts-slots.md.
"""

import threading

from harness import IS_CONTROL, ROUTER_PORT, Cluster, Connection, require_setup, run_reproduction
from leads_support import require_replies, start_router
from link_support import intercept_requests

FIRST_KEY, SECOND_KEY = "{a}first", "{b}second"


def reproduce(cluster: Cluster) -> list[str]:
    has_refilled = threading.Event()

    def refill_keys() -> None:
        connection = Connection(cluster.require_leader().port)
        for command in (("DEL", SECOND_KEY), ("RPUSH", FIRST_KEY, "earlier"), ("RPUSH", SECOND_KEY, "later")):
            require_replies(connection, [command])
        has_refilled.set()

    def should_forward(data: bytes) -> bool:
        if not has_refilled.is_set() and b"pop" in data.lower() and SECOND_KEY.encode() in data:
            refill_keys()
        return True

    for node in cluster.nodes:
        intercept_requests(node, should_forward)
    cluster.start_cluster()
    start_router(cluster, "--request-timeout", "30s")
    client = Connection(ROUTER_PORT)
    require_replies(client, [("RPUSH", SECOND_KEY, "initial")])
    if IS_CONTROL:
        refill_keys()
    reply = client.run_command("BLPOP", FIRST_KEY, SECOND_KEY, 30)
    require_setup(has_refilled.is_set() and isinstance(reply, list), f"BLPOP returned {reply} without a refill")
    return [] if reply[1] == b"earlier" else [f"BLPOP returned {reply} while {FIRST_KEY} had an earlier element"]


run_reproduction(reproduce, controller_count=1)
