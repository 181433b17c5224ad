"""After a cutover or handover, PUBLISH returns 0 for a message that a subscriber receives, and PUBSUB NUMSUB omits that
subscriber.

Promise: the router "hides cutovers and failovers" (docs/router.md), and replies equal Valkey's apart from the listed
differences (docs/commands.md). Only the PUBLISH of a script or transaction is said to return 0. An application that
stores a message for an offline player if PUBLISH returns 0 delivers it twice. socket.io's adapters take NUMSUB for the
number of servers, so fetchSockets() returns only the local sockets, without an error.

Trigger: slot 0 migrates, or with --handover its shard changes the leader. The subscriber stays connected and
subscribed.

Cause: the new leader counts only the listeners that have renewed their call (prepareMessage and countSubscribers in
internal/server/pubsub.go and cluster_channels.go). The requests that the move has held reach it before those renewals
(renewSubscription in internal/router/subscriptions.go), which then get the messages from the history.

--control moves nothing.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import CHANNEL_SLOT, Subscriber, migrate_slots, start_router, transfer_leadership
from harness import IS_CONTROL, ROUTER_PORT, Connection, run_reproduction

MOVE_COUNT = 8


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    subscriber, is_stopped = Subscriber(ROUTER_PORT, "SUBSCRIBE", "player:1"), threading.Event()
    uncounted_payloads, empty_counts = [], []

    def publish_messages(index):
        connection, sequence = Connection(ROUTER_PORT), 0
        while not is_stopped.wait(0.002):
            payload = b"%d:%d" % (index, sequence := sequence + 1)
            if connection.run_command("PUBLISH", "player:1", payload) == 0:
                uncounted_payloads.append(payload)

    def count_subscribers():
        connection = Connection(ROUTER_PORT)
        while not is_stopped.wait(0.002):
            if (reply := connection.run_command("PUBSUB", "NUMSUB", "player:1")) == [b"player:1", 0]:
                empty_counts.append(reply)

    with ThreadPoolExecutor(5) as executor:
        futures = [executor.submit(publish_messages, index) for index in range(4)] + [
            executor.submit(count_subscribers)
        ]
        try:
            for index in range(MOVE_COUNT):
                time.sleep(1.5)
                if "--handover" in sys.argv and not IS_CONTROL:
                    transfer_leadership(cluster, 0)
                elif not IS_CONTROL:
                    migrate_slots(cluster, CHANNEL_SLOT, 1 - index % 2)
            time.sleep(1)
        finally:
            is_stopped.set()
        for future in futures:
            future.result()
    subscriber.wait_until_idle(1)
    delivered_count = len(set(uncounted_payloads) & {payload for _, payload in subscriber.messages})
    summary = (
        f"PUBLISH returned 0 for {len(uncounted_payloads)} messages, of which the subscriber received "
        f"{delivered_count},"
        f" and PUBSUB NUMSUB returned 0 {len(empty_counts)} times"
    )
    print(summary)
    return [summary] if uncounted_payloads or empty_counts else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
