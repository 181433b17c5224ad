"""A write's reply of 4 MB arrives after the client timeout of 2 s if its node's link has just slowed to 10 Mbit/s.

Cause: the node commits by the earlier speed. See journal/bugs/requests/queued-replies-apply-writes-twice.md.

--control keeps the link fast.
"""

from harness import IS_CONTROL, ROUTER_PORT, Cluster, require_setup, run_reproduction, wait_until
from link_support import limit_link, time_large_reply


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.start_router()
    cluster.write_key("key", bytes(4_000_000))
    require_setup(wait_until(lambda: time_large_reply(ROUTER_PORT, "key"), 60), "no transaction committed")
    if not IS_CONTROL:
        limit_link(cluster.require_leader().port, 10)
    seconds = time_large_reply(ROUTER_PORT, "key")
    return [f"the reply of a committed write took {seconds:.1f} s"] if seconds > 2 else []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
