"""An idle, healthy cluster refuses part of a redis-py pipeline of 500 scripts of 5 ms on 500 slots.

The control sends the same scripts to one slot.
"""

import time

import redis

from harness import IS_CONTROL, ROUTER_PORT, run_reproduction

SCRIPT = "local sum = 0 for index = 1, tonumber(ARGV[1]) do sum = sum + index end return redis.call('INCR', KEYS[1])"
COMMAND_COUNT, SCRIPT_SECONDS, CALIBRATION_ITERATION_COUNT = 500, 0.005, 200_000


def measure_script_seconds(client):
    start = time.monotonic()
    client.eval(SCRIPT, 1, "calibration", CALIBRATION_ITERATION_COUNT)
    return time.monotonic() - start


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=2)
    seconds = min(measure_script_seconds(client) for _ in range(20))
    iteration_count = int(CALIBRATION_ITERATION_COUNT * SCRIPT_SECONDS / seconds)
    pipeline = client.pipeline(transaction=False)
    for index in range(COMMAND_COUNT):
        pipeline.eval(SCRIPT, 1, f"player:{0 if IS_CONTROL else index}", iteration_count)
    start = time.monotonic()
    errors = [reply for reply in pipeline.execute(raise_on_error=False) if isinstance(reply, Exception)]
    print(summary := f"{len(errors)} errors for {COMMAND_COUNT} commands in {time.monotonic() - start:.2f} s")
    return [f"{summary}: {errors[0]}"] if errors else []


run_reproduction(reproduce, controller_count=1)
