"""On a healthy cluster, 100 workers that block on 50 queues must get no error at 20 pushes a second.

--control gives the queues one hash tag.
"""

import collections
import random
import threading
import time

from harness import IS_CONTROL, Cluster, ErrorReply, run_reproduction
from leads_support import open_connection, start_router

WORKER_COUNT, DURATION_SECONDS = 100, 12
QUEUES = [f"{'{tag}' if IS_CONTROL else ''}queue-{index}" for index in range(50)]


def reproduce(cluster: Cluster) -> list[str]:
    cluster.start_cluster()
    start_router(cluster)
    deadline, errors, popped, pushed = time.monotonic() + DURATION_SECONDS, [], [], set()

    def pop_jobs() -> None:
        connection = open_connection()
        while time.monotonic() < deadline:
            reply = connection.run_command("BRPOP", *QUEUES, 2)
            if isinstance(reply, ErrorReply):
                errors.append(f"BRPOP {reply.split()[0]}")
            elif reply:
                popped.append(int(reply[1]))

    workers = [threading.Thread(target=pop_jobs) for _ in range(WORKER_COUNT)]
    for worker in workers:
        worker.start()
    producer, job_id, longest_seconds = open_connection(), 0, 0.0
    while (started_at := time.monotonic()) < deadline:
        job_id += 1
        reply = producer.run_command("LPUSH", random.choice(QUEUES), job_id)
        longest_seconds = max(longest_seconds, time.monotonic() - started_at)
        if isinstance(reply, ErrorReply):
            errors.append(f"LPUSH {reply.split()[0]}")
        else:
            pushed.add(job_id)
        time.sleep(0.05)
    for worker in workers:
        worker.join()
    remaining = [int(job) for queue in QUEUES for job in producer.run_command("LRANGE", queue, 0, -1)]
    missing_count = len(pushed - set(popped + remaining))
    print(f"{len(pushed)} pushed, {missing_count} missing, longest LPUSH {longest_seconds:.2f} s")
    return [f"errors without a fault: {dict(collections.Counter(errors))}"] if errors else []


run_reproduction(reproduce, shard_count=2, controller_count=1)
