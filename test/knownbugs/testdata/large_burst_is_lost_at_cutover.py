"""One cutover silently loses messages if over 8 MiB are published before a router has renewed its subscriptions.

Promise: "Subscriptions ... get the messages of a cutover or leader handover", unless a slot moves twice or a subscriber
has seconds of unread messages (docs/router.md). Only docs/design/shard-streams.md mentions the 8 MiB.

Trigger: a router has 40,000 subscriptions, one channel for each player. Slot 0 migrates once, and right after its
cutover 64 messages of 512 KiB are published. The subscribers have nothing unread. That is repeated up to six times, 8 s
apart.

Cause: the new owner accepts publications before the renewals, which take one call for each subscription. retainMessage
(internal/server/pubsub/history.go) drops the oldest messages beyond 8 MiB for all channels together, and
ResumeSubscription does not notice that the position of a renewal precedes them.

--control publishes the same messages four seconds after the cutover.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import Subscriber, migrate_until_cutover, start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, run_reproduction

CHANNELS = [b"player:%d" % index for index in range(40_000)]
CHANNELS_PER_CONNECTION, PUBLISHER_COUNT, MESSAGES_PER_PUBLISHER = 2000, 8, 8
PAYLOAD_BYTES, MAX_CUTOVER_COUNT = 512 << 10, 6


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    publishing_router = start_router(cluster, port=ROUTER_PORT - 1)
    subscribers = [
        Subscriber(ROUTER_PORT, "SUBSCRIBE", *CHANNELS[start : start + CHANNELS_PER_CONNECTION])
        for start in range(0, len(CHANNELS), CHANNELS_PER_CONNECTION)
    ]
    publishers = [Connection(publishing_router.port) for _ in range(PUBLISHER_COUNT)]
    targets = CHANNELS[:: len(CHANNELS) // (PUBLISHER_COUNT * MESSAGES_PER_PUBLISHER)]

    def publish_messages(index, payload):
        """Returns the channels of the acknowledged messages."""
        channels = targets[index::PUBLISHER_COUNT]
        return [
            channel
            for channel in channels
            if isinstance(publishers[index].run_command("PUBLISH", channel, payload), int)
        ]

    for round_index in range(MAX_CUTOVER_COUNT):
        payload = (b"%d" % round_index).ljust(PAYLOAD_BYTES)
        migrate_until_cutover(cluster, 1 - round_index % 2)
        time.sleep(4 if IS_CONTROL else 0)
        with ThreadPoolExecutor(PUBLISHER_COUNT) as executor:
            results = executor.map(publish_messages, range(PUBLISHER_COUNT), [payload] * PUBLISHER_COUNT)
            acknowledged = {channel for channels in results for channel in channels}
        time.sleep(8)
        messages = [message for subscriber in subscribers for message in subscriber.messages]
        lost = acknowledged - {channel for channel, prefix in messages if int(prefix) == round_index}
        disconnected_count = sum(subscriber.is_disconnected for subscriber in subscribers)
        summary = (
            f"cutover {round_index + 1} lost {len(lost)} of {len(acknowledged)} messages, and disconnected "
            f"{disconnected_count} subscribers"
        )
        print(summary)
        if lost:
            return [summary]
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2, memory="1024MiB")
