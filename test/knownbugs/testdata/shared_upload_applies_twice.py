"""Beside ten writers of 300 KB, a write of about 3.1 MB takes over 2 s, and redis-py applies it again.

Cause: its waits between two chunks count as its own work, which extends its deadline.
--control has no smaller writes.
"""

import contextlib
import subprocess
import threading
import time

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from harness import IS_CONTROL, ROUTER_PORT, Cluster, run_reproduction
from leads_support import open_connection, start_router

WRITER_COUNT, APPEND_COUNT = 0 if IS_CONTROL else 10, 40
INITIAL_BYTES, STEP_BYTES, MAX_BYTES = 2_900_000, 40_000, 3_500_000


def limit_uploads(port: int) -> None:
    for command in (
        "qdisc add dev lo root handle 1: htb default 1",
        "class add dev lo parent 1: classid 1:2 htb rate 100mbit quantum 60000",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid 1:2",
    ):
        subprocess.run(["tc", *command.split()], check=True)


def write_values(key: str) -> None:
    connection = open_connection()
    while True:
        connection.run_command("SET", key, bytes(300_000))


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    router = start_router(cluster)
    limit_uploads(cluster.require_leader().port)
    for index in range(WRITER_COUNT):
        threading.Thread(target=write_values, args=(f"small-{index}",), daemon=True).start()
    time.sleep(1)
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=2, retry=Retry(NoBackoff(), 1))
    byte_count = INITIAL_BYTES
    for index in range(APPEND_COUNT):
        started_at = time.monotonic()
        with contextlib.suppress(redis.RedisError):
            client.rpush(f"list-{index}", bytes(byte_count))
        seconds, length = time.monotonic() - started_at, router.run_command("LLEN", f"list-{index}")
        print(summary := f"one RPUSH of {byte_count} bytes took {seconds:.2f} s and left {length} elements")
        if length > 1:
            return [summary]
        # The upload must end just before the client's timeout.
        byte_count = min(byte_count + (STEP_BYTES if seconds < 2 else -STEP_BYTES), MAX_BYTES)
    return []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
