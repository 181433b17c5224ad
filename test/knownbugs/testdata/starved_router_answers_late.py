"""A starved router with thousands of busy connections must answer within 2 s, or their clients may resend.

Promise: docs/router.md: a router answers within its --request-timeout.

Trigger: 4,000 connections keep a router busy that runs for a tenth of the time.

--control leaves out the pauses.
"""

import os
import signal
import time

from harness import IS_CONTROL, Cluster, run_reproduction
from stress_support import collect_report, print_report, start_load, start_routers

STARVED_SECONDS, RUN_SECONDS, PAUSE_SECONDS = 8, 0.01, 0.09


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    os.environ["GOMAXPROCS"] = "1"
    routers = start_routers(cluster, [[]])
    os.environ["GOMAXPROCS"] = "4"
    load = start_load(routers, connections=4000, rate=4000, keys=1, duration=f"{STARVED_SECONDS + 3}s", slow="2500ms")
    time.sleep(3)
    end_time = time.monotonic() + STARVED_SECONDS
    while not IS_CONTROL and time.monotonic() < end_time:
        routers[0].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        routers[0].send_signal(signal.SIGCONT)
        time.sleep(RUN_SECONDS)
    report = collect_report(load)
    print_report("load", report)
    return [f"{report['slow_count']} answers took over 2.5 s"] if report["slow_count"] else []


if __name__ == "__main__":
    run_reproduction(reproduce)
