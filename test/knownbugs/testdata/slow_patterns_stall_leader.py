"""A read-only user's 3,000 patterns, each within the limit of 1 KiB, stall the writes of all clients of slot 0's
leader.

Promise: docs/router.md, patterns "may have 1 KiB", and a request is answered within 1.8 s. docs/design/architecture.md:
a long command delays only the keys of its hash tags.
Trigger: PSUBSCRIBE of patterns with a long character class through a router, which match nothing. The application
publishes from eight connections, and subscribes and unsubscribes. With --control the patterns have no class.
Cause: Broker.visitTopics (internal/server/pubsub/broker.go) matches every pattern twice for each message, without a
limit and under Broker.mutex. listener.stopListening (internal/server/shardservice/listener.go) waits for that mutex on
the node's poller.
"""

import threading
import time

from harness import IS_CONTROL, require_setup, run_reproduction
from limits_support import connect_as, find_leader_as, start_router, start_secured_cluster

CHANNEL = "game:lobby:eu-west-1:match-results:" + "0" * 25
DURATION_SECONDS = 20


def reproduce(cluster):
    start_secured_cluster(cluster)
    router, leader = start_router(cluster, user="game"), find_leader_as(cluster, "game")
    viewer = connect_as(router.port, "viewer")
    prefix = "b" * 1002 if IS_CONTROL else "*[" + "b" * 1000
    for index in range(3000):
        if not isinstance(viewer.run_command("PSUBSCRIBE", f"{prefix}{index}]z"), list):
            print("the router has refused pattern", index)
            break
    deadline, results = time.monotonic() + DURATION_SECONDS, {"routed": [], "direct": []}

    def repeat_commands(port, commands, interval_seconds, samples):
        connection = connect_as(port, "game")
        while time.monotonic() < deadline:
            for command in commands:
                start = time.monotonic()
                reply = connection.run_command(*command)
                samples.append((time.monotonic() - start, reply))
            time.sleep(interval_seconds)

    loads = [(router.port, [("PUBLISH", CHANNEL, "result")], 0.2, [])] * 8 + [
        (router.port, [("SUBSCRIBE", "chat"), ("UNSUBSCRIBE", "chat")], 0.1, []),
        (router.port, [("INCR", "routed")], 0.02, results["routed"]),
        (leader.port, [("INCR", "direct")], 0.02, results["direct"]),
    ]
    threads = [threading.Thread(target=repeat_commands, args=load) for load in loads]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()

    violations = []
    for name, samples in results.items():
        require_setup(samples, f"no {name} INCR has a reply")
        failure_count = sum(not isinstance(reply, int) for _, reply in samples)
        stalled_seconds = sum(seconds for seconds, _ in samples if seconds > 0.5)
        print(
            summary
            := f"{failure_count} of {len(samples)} {name} INCR failed, and they stalled for {stalled_seconds:.1f} s"
        )
        if failure_count or stalled_seconds > 3:
            violations.append(summary)
    return violations


run_reproduction(reproduce)
