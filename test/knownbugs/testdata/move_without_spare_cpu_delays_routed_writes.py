"""Writes through a router queue in their client for seconds while shards without spare CPU time move their slot.

Trigger: all nodes share one core, and an open loop offers one slot 80% of its closed-loop rate while it moves.

Cause: the destination applies each write again, so the rate exceeds the capacity. The source detects that,
but refuses only the writes of direct connections. See journal/client-queue.md.

--control offers 20% of that rate.
"""

import os
import re

from harness import IS_CONTROL, ROUTER_PORT, require_setup, run_reproduction

LOAD_SHARE, MAX_WRITE_MILLIS = 0.2 if IS_CONTROL else 0.8, 1000
WORKLOAD = "bench --workload hot-slot --keys 200000 --pipeline 16 --duration 4s --skip-read-back --tolerate-faults"


def parse_number(pattern, report):
    return float(require_setup(re.search(pattern, report), report)[1])


def reproduce(cluster):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    for node in cluster.nodes:
        node.start_process()
    os.sched_setaffinity(0, cores)
    cluster.start_cluster()
    cluster.start_router()
    seed = f"127.0.0.1:{ROUTER_PORT}"
    rate = LOAD_SHARE * parse_number(r"steady phase: +(\d+)", cluster.require_tool(*WORKLOAD.split(), seed=seed))
    report = cluster.require_tool(*WORKLOAD.split(), "--rate", rate, "--load-rate", 0, "--cutovers", 1, seed=seed)
    print(report)
    longest_millis = parse_number(r"longest write stall: +([\d.]+)", report)
    return [f"a write took {longest_millis:.0f} ms"] if longest_millis > MAX_WRITE_MILLIS else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2, memory="512MiB")
