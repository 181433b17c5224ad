"""Pipelines of redis-py whose scripts have a calibrated duration."""

import time

import redis

from harness import ROUTER_PORT, Cluster

SCRIPT = "local sum = 0 for index = 1, tonumber(ARGV[1]) do sum = sum + index end return redis.call('INCR', KEYS[1])"
CALIBRATION_ITERATION_COUNT = 200_000


def measure_script_seconds(client: redis.Redis) -> float:
    start = time.monotonic()
    client.eval(SCRIPT, 1, "calibration", CALIBRATION_ITERATION_COUNT)
    return time.monotonic() - start


def prepare_pipeline(cluster: Cluster, script_seconds: float) -> tuple[redis.client.Pipeline, int]:
    """Starts cluster. Returns an empty pipeline, and the iteration count at which SCRIPT takes script_seconds."""
    cluster.start_cluster()
    cluster.start_router()
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=2)
    seconds = min(measure_script_seconds(client) for _ in range(20))
    return client.pipeline(transaction=False), int(CALIBRATION_ITERATION_COUNT * script_seconds / seconds)


def check_pipeline(pipeline: redis.client.Pipeline, command_count: int) -> list[str]:
    """Executes pipeline, and returns a violation if any reply is an error."""
    start = time.monotonic()
    errors = [reply for reply in pipeline.execute(raise_on_error=False) if isinstance(reply, Exception)]
    print(summary := f"{len(errors)} errors for {command_count} commands in {time.monotonic() - start:.2f} s")
    return [f"{summary}: {errors[0]}"] if errors else []
