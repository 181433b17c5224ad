"""After a cutover, subscriptions that do not fit beside the new owner's tracked keys silently get no more messages.

Promise: "Subscriptions ... get the messages of a cutover or leader handover" (docs/router.md). docs/clients.md gives
subscriptions and tracked keys one budget, beyond which a client gets OOM. These subscriptions were accepted, and their
client is told nothing.

Trigger: a router has 11,000 subscriptions, and a client-side cache holds 10,000 keys of the second shard. Slot 0
migrates there once. The nodes have 256 MiB; the default memory needs four times these numbers.

Cause: runListener (internal/server/shardservice/listener.go) refuses a renewal that exceeds the budget, half of which
tracked keys may hold, and evicts none of them. renewSubscription (internal/router/subscriptions.go) repeats the refused
call every 100 ms without a limit. It neither logs that nor disconnects the client.

--control caches no keys. A subscriber that is disconnected passes.
"""

import time

from clients_support import CHANNEL_SLOT, Resp3Connection, Subscriber, migrate_slots, start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, compute_slot, require_setup, run_reproduction

CHANNELS = [f"player:{index}" for index in range(11_000)]
CACHED_KEY_COUNT, CHUNK_SIZE = 10_000, 250


def run_in_chunks(connection, commands):
    return [
        reply
        for start in range(0, len(commands), CHUNK_SIZE)
        for reply in connection.run_pipeline(commands[start : start + CHUNK_SIZE])
    ]


def count_lost_messages(publisher, subscribers, payload):
    """Publishes payload to every channel, and counts the acknowledged messages that a connected subscriber does not
    get."""
    replies = run_in_chunks(publisher, [["PUBLISH", channel, payload] for channel in CHANNELS])
    acknowledged = {
        channel.encode() for channel, reply in zip(CHANNELS, replies, strict=False) if isinstance(reply, int)
    }
    time.sleep(5)
    lost_count = 0
    for subscriber, channels in subscribers.items():
        received = {channel for channel, received_payload in list(subscriber.messages) if received_payload == payload}
        lost_count += (
            0
            if subscriber.is_disconnected
            else len({channel.encode() for channel in channels} & acknowledged - received)
        )
    return lost_count


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    groups = [CHANNELS[start : start + CHUNK_SIZE] for start in range(0, len(CHANNELS), CHUNK_SIZE)]
    subscribers = {Subscriber(ROUTER_PORT, "SUBSCRIBE", *channels): channels for channels in groups}
    publisher, cache = Connection(ROUTER_PORT), Resp3Connection(ROUTER_PORT)
    if not IS_CONTROL:
        cache.run_command("CLIENT", "TRACKING", "ON")
    keys = [key for index in range(3 * CACHED_KEY_COUNT) if compute_slot(key := f"item:{index}") >= 8192]
    run_in_chunks(cache, [["GET", key] for key in keys[:CACHED_KEY_COUNT]])
    require_setup(count_lost_messages(publisher, subscribers, b"before") == 0, "messages are lost before the migration")

    migrate_slots(cluster, CHANNEL_SLOT, 1)
    time.sleep(10)
    lost_count = count_lost_messages(publisher, subscribers, b"after")
    print(
        summary
        := f"10 s after the cutover, {lost_count} of {len(CHANNELS)} subscriptions of connected clients got no message"
    )
    return [summary] if lost_count else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
