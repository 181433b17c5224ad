"""A router's restart with many pattern subscriptions stalls the writes of all other routers on the shard of slot 0 for
seconds.

Promise: after SIGUSR2 "a new process takes over the ports and each connection" with its subscriptions (docs/router.md),
and a long command delays only the keys of its hash tag (README.md). No limit names errors or delays for the clients of
other routers.

Trigger: 200 connections of one router have 100 patterns each, and 30,000 small messages were published to channels that
match none. That router gets SIGUSR2. The measured client uses another router, and keys of other slots.

Cause: each renewed pattern is matched against the whole history, up to 32,000 messages (history.findMessages in
internal/server/pubsub/history.go), under publicationMutex. listener.tryStart runs that from answerCommands
(internal/server/shardservice/execution.go), on the goroutine that answers every routed request of the same commit.

--control subscribes to as many channels instead of patterns.
"""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import Subscriber, restart_router, start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, ErrorReply, run_reproduction

SLOW_SECONDS = 1
MAX_STALL_SECONDS = 2.5


def reproduce(cluster):
    cluster.start_cluster()
    restarted_router, other_router = start_router(cluster), start_router(cluster, port=ROUTER_PORT - 1)
    topics = [f"*:announcements:{index}" for index in range(100)]
    subscribers = [
        Subscriber(restarted_router.port, "SUBSCRIBE" if IS_CONTROL else "PSUBSCRIBE", *topics) for _ in range(200)
    ]
    publisher = Connection(other_router.port)
    for _ in range(60):
        publisher.run_pipeline([["PUBLISH", f"game:eu-west:match:{index}:events", "x"] for index in range(500)])
    is_stopped = threading.Event()

    def measure_command(*arguments):
        """Returns the duration and the reply of each call."""
        connection, samples = Connection(other_router.port), []
        while not is_stopped.wait(0.005):
            start = time.monotonic()
            reply = connection.run_command(*arguments)
            samples.append((time.monotonic() - start, reply))
        return samples

    with ThreadPoolExecutor() as executor:
        commands = (["SET", "{player:1}:wallet", 1], ["GET", "{player:1}:items"], ["PUBLISH", "events", "x"])
        futures = {command[0]: executor.submit(measure_command, *command) for command in commands}
        try:
            restart_router(restarted_router)
            time.sleep(20)
        finally:
            is_stopped.set()
    violations = []
    for name, future in futures.items():
        stall_seconds = sum(duration for duration, _ in future.result() if duration > SLOW_SECONDS)
        errors = [reply for _, reply in future.result() if isinstance(reply, ErrorReply)]
        print(
            summary := (
                f"{name} waited {stall_seconds:.1f} s in calls of over {SLOW_SECONDS} s and got {len(errors)} "
                f"errors {errors[:1]}"
            )
        )
        if errors or stall_seconds > MAX_STALL_SECONDS:
            violations.append(summary)
    print(f"{sum(subscriber.is_disconnected for subscriber in subscribers)} subscribers were disconnected")
    return violations


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1024MiB")
