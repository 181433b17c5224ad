"""One burst of 4 s of follower reads starts an event plan.

Promise: docs/design/rebalancing.md, "bursts of 4 s start no plan".
Trigger: the reads go to a follower, at some phases of its heartbeat. The control sends them to the leader.
Cause, by reading: a follower reports its load every 2 s, so the fall below decayFactor arrives after eventDelay.
"""

import time

from harness import IS_CONTROL, Connection, compute_slot, run_reproduction

# Each burst has a start and a duration in seconds.
BURSTS = [(0, 4)]
STEP_SECONDS, READS_PER_STEP, OBSERVED_SECONDS = 0.1, 100, 13.3


def reproduce(cluster):
    cluster.start_cluster()
    keys = [key for key in (f"{{player:{index}}}:save" for index in range(600)) if compute_slot(key) < 8192][
        :READS_PER_STEP
    ]
    connection = Connection(cluster.require_leader(keys[0]).port)
    connection.run_pipeline([("SET", key, "v" * 200_000) for key in keys])
    if not IS_CONTROL:
        leader = cluster.require_leader(keys[0])
        connection = Connection(next(node for node in cluster.shards[0] if node is not leader).port)
        connection.run_command("READONLY")
    time.sleep(8)
    cluster.require_tool("rebalance", "auto", "on")
    for _ in range(7):  # The phase of the heartbeats varies.
        started_at = time.monotonic()
        for offset, duration in BURSTS:
            for step in range(round(duration / STEP_SECONDS)):
                time.sleep(max(0, started_at + offset + step * STEP_SECONDS - time.monotonic()))
                if time.monotonic() < started_at + offset + duration:
                    connection.run_pipeline([("GET", key) for key in keys])
        ended_at = time.monotonic()
        while time.monotonic() < ended_at + OBSERVED_SECONDS:
            if "(event)" in cluster.run_tool("rebalance", "status")[1]:
                delay = time.monotonic() - ended_at
                time.sleep(3)
                print(cluster.run_tool("rebalance", "status")[1])
                return [f"a plan appeared {delay:.1f} s after the last request"]
            time.sleep(0.2)
    return []


run_reproduction(reproduce, shard_count=2, controller_count=1)
