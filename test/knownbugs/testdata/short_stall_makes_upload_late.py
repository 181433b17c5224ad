"""After a pause of its leader of 300 ms, a shared write of 5 MB is answered after over 2 s. It takes 0.4 s alone.

Cause: the pause counts as the upload's own work, so it extends its deadline and stops catching up.
--control has no pause. --resend uses redis-py with a timeout of 2 s, and looks for a write that applies twice.
"""

import contextlib
import signal
import sys
import threading
import time

import redis

from harness import IS_CONTROL, ROUTER_PORT, Cluster, Process, run_reproduction
from upload_support import start_limited_cluster, start_writers

IS_RESENT = "--resend" in sys.argv
DURATION_SECONDS, STEP_BYTES = 45 if IS_RESENT else 20, 100_000


def pause_process(process: Process) -> None:
    time.sleep(0.9)
    if not IS_CONTROL:
        process.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        process.send_signal(signal.SIGCONT)


def reproduce(cluster: Cluster) -> list[str]:
    start_limited_cluster(cluster)
    start_writers(10, 300_000)
    time.sleep(1)
    client = redis.Redis("127.0.0.1", ROUTER_PORT, socket_timeout=2 if IS_RESENT else None)
    byte_count, durations = 3_700_000 if IS_RESENT else 5_000_000, []
    end = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < end:
        key = f"list-{len(durations)}"
        thread = threading.Thread(target=pause_process, args=(cluster.require_leader(),))
        thread.start()
        started_at = time.monotonic()
        with contextlib.suppress(redis.RedisError):
            client.rpush(key, bytes(byte_count))
        durations.append(time.monotonic() - started_at)
        thread.join()
        length = client.llen(key)
        print(summary := f"one RPUSH of {byte_count} bytes took {durations[-1]:.2f} s and left {length} elements")
        if length > 1:
            return [summary]
        if IS_RESENT:  # The upload must end just before the client's timeout.
            byte_count += STEP_BYTES if durations[-1] < 2 else -STEP_BYTES
    late_count = sum(seconds > 2 for seconds in durations)
    summary = f"{late_count} of {len(durations)} writes of 5 MB were answered after over 2 s"
    return [summary] if late_count >= 2 and not IS_RESENT else []


run_reproduction(reproduce, memory="1GiB", controller_count=1)
