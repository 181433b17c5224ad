"""If 16 routers begin to fill a link of 200 Mbit/s at once, replies of writes arrive after the client timeout of 2 s.

Cause: each stream whose replies have been fast has its own window.
See journal/bugs/requests/routers-multiply-reply-window.md.

--control sends the same requests through one router.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, ROUTER_PORT, Cluster, require_setup, run_reproduction, wait_until
from leads_support import start_router
from link_support import limit_link, time_large_reply

ROUTER_COUNT, REQUEST_COUNT = 1 if IS_CONTROL else 16, 64


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    cluster.write_key("key", bytes(2_000_000))
    ports = [start_router(cluster, port=ROUTER_PORT - index).port for index in range(ROUTER_COUNT)]
    limit_link(cluster.require_leader().port, 200)
    for port in ports * 3:
        require_setup(wait_until(lambda port=port: time_large_reply(port, "key"), 60), "no transaction committed")
    with ThreadPoolExecutor(REQUEST_COUNT) as executor:
        durations = executor.map(lambda index: time_large_reply(ports[index % len(ports)], "key"), range(REQUEST_COUNT))
    late_count = sum(seconds > 2 for seconds in durations)
    return [f"the replies of {late_count} committed writes took over 2 s"] if late_count else []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
