"""The message of a script without keys arrives twice after one pause of a leader, although the client has sent the
script once.

Promise: the router "applies each write once", and of messages "none arrives twice" (docs/router.md).

Trigger: clients run EVAL "redis.call('PUBLISH', ...)" 0 through a router, and the shard's leader is paused for 2 s.

Cause: a script without keys runs through Shard.ExecuteOnShard (internal/shard/execute.go, called by submitOperation in
internal/server/routed_batch.go), which stores no result for the attempt and only confirms a read. The router's fence at
the new leader finds nothing, so it runs the script again. The former leader confirms the first run when it resumes, and
handleMessageFrame (internal/shardclient/listeners.go) forwards that message too.

--control passes a key to the same script.
"""

import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from clients_support import Subscriber, start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, require_setup, run_reproduction, wait_until

SCRIPT = "return redis.call('PUBLISH', 'events', ARGV[1])"
CLIENT_COUNT, MAX_PAUSE_COUNT = 32, 12


def list_duplicates(subscriber):
    return [
        payload for payload, count in Counter(payload for _, payload in list(subscriber.messages)).items() if count > 1
    ]


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    subscriber, is_stopped = Subscriber(ROUTER_PORT, "SUBSCRIBE", "events"), threading.Event()

    def publish_messages(index):
        connection, sequence = Connection(ROUTER_PORT), 0
        keys = [f"player:{index}"] if IS_CONTROL else []
        while not is_stopped.is_set():
            connection.run_command("EVAL", SCRIPT, len(keys), *keys, f"{index}:{(sequence := sequence + 1)}")

    pause_count = 0
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        futures = [executor.submit(publish_messages, index) for index in range(CLIENT_COUNT)]
        try:
            while pause_count < MAX_PAUSE_COUNT and not list_duplicates(subscriber):
                leader, pause_count = cluster.require_leader(), pause_count + 1
                time.sleep(0.5)
                leader.send_signal(signal.SIGSTOP)
                time.sleep(2)
                leader.send_signal(signal.SIGCONT)
                time.sleep(1)
                require_setup(wait_until(cluster.is_healthy, 60), "the cluster did not recover")
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
    subscriber.wait_until_idle(1)
    duplicates = list_duplicates(subscriber)
    print(
        summary := (
            f"{len(duplicates)} of {len(subscriber.messages)} messages arrived twice after {pause_count} pauses: "
            f"{duplicates[:3]}"
        )
    )
    return [summary] if duplicates else []


if __name__ == "__main__":
    run_reproduction(reproduce)
