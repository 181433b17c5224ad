"""Shards that share a starved machine serve almost nothing under overload, and keep failing requests after it has
ended.

Promise: docs/guarantees.md: a shard that gets more requests than it can serve "refuses the excess without executing
it", and "the refusals last until the load falls".

Trigger: 60 nodes share one core, and serve 400 operations a second through 24 routers. 12,000 further connections, each
of which waits for 100 to 200 ms after an error, overload them for 20 s.

Cause: a node times a request from its read (stream.handleInput, internal/server/shardservice/stream.go), so the seconds
in a socket count for neither the 400 ms of a refusal nor Request.Timeout. It executes requests that their router has
given up. Each such write adds a fence, and another in shardClient.abandonCall (internal/shardclient/shard_client.go)
and at each change of leader. Fences are never refused, each needs a commit, and a router does not limit what it sends
to a shard that answers late.

--control leaves out the further connections.
"""

import os
import time

from harness import IS_CONTROL, require_setup, run_reproduction
from stress_support import (
    collect_report,
    count_errors,
    enable_tls,
    mount_memory_disk,
    pin_nodes,
    print_report,
    start_load,
    start_routers,
)

ROUTER_COUNT, CONNECTION_COUNT, STEADY_RATE = 24, 12000, 400
OVERLOAD_START, OVERLOAD_END, RUN_SECONDS = 12, 32, 55
MEASURED_SECONDS, MAX_RECOVERY_SECONDS = 8, 5


def count_successes(seconds):
    return sum(second["success_count"] for second in seconds)


def reproduce(cluster):
    mount_memory_disk("3g")
    os.environ["GOMAXPROCS"] = "4"
    router_options = enable_tls(cluster)
    pin_nodes(cluster.nodes)
    cluster.start_cluster()
    routers = start_routers(cluster, [router_options] * ROUTER_COUNT)
    steady_load = start_load(routers, connections=2000, rate=STEADY_RATE, keys=1, duration=f"{RUN_SECONDS}s")
    time.sleep(OVERLOAD_START)
    overload = start_load(
        routers,
        connections=1 if IS_CONTROL else CONNECTION_COUNT,
        pipeline=2,
        keys=4,
        prefix="overload",
        duration=f"{OVERLOAD_END - OVERLOAD_START}s",
        read_back_delay=f"{RUN_SECONDS - OVERLOAD_END + 2}s",
    )
    steady_report, overload_report = collect_report(steady_load), collect_report(overload)
    print_report("steady", steady_report)
    print_report("overload", overload_report)
    seconds = steady_report["seconds"][:RUN_SECONDS]
    require_setup(
        not count_errors(seconds[OVERLOAD_START - 3 : OVERLOAD_START]), "the core is too slow for STEADY_RATE"
    )
    served_count = count_successes(seconds[OVERLOAD_END - MEASURED_SECONDS : OVERLOAD_END])
    served_rate = (
        served_count + count_successes(overload_report["seconds"][-MEASURED_SECONDS - 1 : -1])
    ) // MEASURED_SECONDS
    failing_indexes = [
        index for index, second in enumerate(seconds) if sum(second["errors"].values()) > STEADY_RATE // 100
    ]
    recovery_seconds = max([OVERLOAD_END - 1, *failing_indexes]) + 1 - OVERLOAD_END
    summary = (
        f"the cluster served {STEADY_RATE} operations a second before the overload and {served_rate} at its end, "
        f"and failed over 1% for {recovery_seconds} s after it"
    )
    print(summary)
    has_collapsed = served_rate < 0.8 * STEADY_RATE or recovery_seconds > MAX_RECOVERY_SECONDS
    return (
        (steady_report["violations"] or [])
        + (overload_report["violations"] or [])
        + ([summary] if has_collapsed else [])
    )


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=20)
