"""On a link that always has 7 Mbit/s, writes with replies of 490 KB commit and are answered after the client timeout.

Cause: after 10 s, a reply that seems fast exempts all below half of the measured one from the backlog limit.
See journal/bugs/requests/reply-window-ignores-slow-link.md.

--control pauses for 3 s instead of 11 s.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, ROUTER_PORT, Cluster, require_setup, run_reproduction, wait_until
from link_support import limit_link, time_large_reply

BURST_COUNT, WRITER_COUNT, PAUSE_SECONDS, MAX_REPLY_SECONDS = 2, 6, 3 if IS_CONTROL else 11, 2.2


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    for key, byte_count in {"long": 1_000_000, "medium": 490_000, "short": 10_000}.items():
        cluster.write_key(key, bytes(byte_count))
    limit_link(cluster.require_leader().port, 7)
    # An unbounded queue would take a whole reply at once, so the node could not measure the link.
    for command in ("ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo parent 1:2 bfifo limit 64000"):
        subprocess.run(command.split(), check=True)
    cluster.start_router()
    durations: list[float] = []
    for _ in range(BURST_COUNT):
        for _ in range(2):
            require_setup(wait_until(lambda: time_large_reply(ROUTER_PORT, "long"), 60), "no transaction committed")
        time.sleep(PAUSE_SECONDS)
        time_large_reply(ROUTER_PORT, "short")
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            durations += executor.map(time_large_reply, [ROUTER_PORT] * WRITER_COUNT, ["medium"] * WRITER_COUNT)
    print("seconds, or 0 for a refusal:", [round(seconds, 1) for seconds in durations])
    late_count = sum(seconds > MAX_REPLY_SECONDS for seconds in durations)
    return [f"{late_count} committed writes were answered after up to {max(durations):.1f} s"] if late_count else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1GiB", controller_count=1)
