"""A short burst of messages at one cutover disconnects many subscribers of a channel, which lose messages.

Promise: "Subscriptions ... get the messages of a cutover or leader handover", unless a slot moves twice or a subscriber
has seconds of unread messages (docs/router.md). A subscriber is disconnected once 32 MiB wait for it (docs/clients.md).

Trigger: 4,000 connections of one router subscribe to one channel. Slot 0 migrates once, and 500 messages of 20 bytes
are published right after its cutover. No subscriber has an unread message before that.

Cause: the new owner replays the missed messages to each subscription separately (tryStart in
internal/server/shardservice/listener.go), and admitMessage charges each copy with 128 bytes to the one budget of the
router's channel. Beyond 32 MiB, or 250,000 copies, the subscriptions end with errMessageDropped, and renewSubscription
(internal/router/subscriptions.go) disconnects their clients. A live broadcast sends one copy for the whole router.

--control publishes the same burst two seconds after the cutover.
"""

import resource
import selectors
import socket
import time

from clients_support import migrate_until_cutover, start_router
from harness import IS_CONTROL, ROUTER_PORT, Connection, encode_command, require_setup, run_reproduction

SUBSCRIBER_COUNT, MESSAGE_COUNT, CHANNEL = 4000, 500, "announcements"
PAYLOAD = b"x" * 20
MESSAGE_BYTES = len(encode_command("message", CHANNEL, PAYLOAD))


def receive_burst(subscribers):
    """Returns the number of messages that each subscriber has received, and the number of disconnected ones."""
    selector, byte_counts, disconnected_count = selectors.DefaultSelector(), dict.fromkeys(subscribers, 0), 0
    for subscriber in subscribers:
        selector.register(subscriber, selectors.EVENT_READ)
    while events := selector.select(6):
        for key, _ in events:
            try:
                data = key.fileobj.recv(1 << 20)
            except ConnectionError:
                data = b""
            byte_counts[key.fileobj] += len(data)
            if not data:
                disconnected_count += 1
                selector.unregister(key.fileobj)
    return [byte_count // MESSAGE_BYTES for byte_count in byte_counts.values()], disconnected_count


def reproduce(cluster):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster.start_cluster()
    start_router(cluster)
    publisher = Connection(start_router(cluster, port=ROUTER_PORT - 1).port)
    subscribers = []
    for _ in range(SUBSCRIBER_COUNT // 100):
        group = [socket.create_connection(("127.0.0.1", ROUTER_PORT), 30) for _ in range(100)]
        for subscriber in group:
            subscriber.sendall(encode_command("SUBSCRIBE", CHANNEL))
        require_setup(all(subscriber.recv(100).startswith(b"*3") for subscriber in group), "SUBSCRIBE failed")
        subscribers += group

    migrate_until_cutover(cluster, 1)
    time.sleep(2 if IS_CONTROL else 0)
    replies = publisher.run_pipeline([["PUBLISH", CHANNEL, PAYLOAD]] * MESSAGE_COUNT)
    require_setup(all(isinstance(reply, int) for reply in replies), f"PUBLISH got {set(replies)}")

    message_counts, disconnected_count = receive_burst(subscribers)
    incomplete_count = sum(count != MESSAGE_COUNT for count in message_counts)
    summary = (
        f"{incomplete_count} of {SUBSCRIBER_COUNT} subscribers missed "
        f"{SUBSCRIBER_COUNT * MESSAGE_COUNT - sum(message_counts)}"
        f" messages, and {disconnected_count} were disconnected"
    )
    print(summary)
    return [summary] if incomplete_count or disconnected_count else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2, memory="1024MiB")
