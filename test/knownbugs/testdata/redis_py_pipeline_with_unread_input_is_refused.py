"""A healthy cluster refuses most of a slow redis-py pipeline of 201 commands that has a SCRIPT LOAD in its middle.

The control omits SCRIPT LOAD. --large sends 1,000 scripts of under 2 MiB in all, also without it.
"""

import sys
import time

import redis

from harness import IS_CONTROL, ROUTER_PORT, encode_command, run_reproduction

IS_LARGE = "--large" in sys.argv
SCRIPT = "local sum = 0 for index = 1, tonumber(ARGV[1]) do sum = sum + index end return redis.call('INCR', KEYS[1])"
COMMAND_COUNT, SCRIPT_SECONDS, CALIBRATION_ITERATION_COUNT = 1000 if IS_LARGE else 200, 0.04, 200_000
PADDING = "x" * (1880 if IS_LARGE else 1000)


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
        pipeline.eval(SCRIPT, 1, "player", iteration_count, PADDING)
        if index == COMMAND_COUNT // 2 and not IS_CONTROL and not IS_LARGE:
            pipeline.script_load("return 1")
    print(sum(len(encode_command(*arguments)) for arguments, _ in pipeline.command_stack), "bytes")
    start = time.monotonic()
    errors = [reply for reply in pipeline.execute(raise_on_error=False) if isinstance(reply, Exception)]
    print(summary := f"{len(errors)} errors for {COMMAND_COUNT} commands in {time.monotonic() - start:.2f} s")
    return [f"{summary}: {errors[0]}"] if errors else []


run_reproduction(reproduce, controller_count=1)
