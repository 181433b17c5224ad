"""The messages that one connection's consecutive scripts publish to one channel arrive out of order.

Promise: messages of scripts and transactions "keep their order ... among themselves and within a router", and "a move
keeps the order within a channel" (docs/router.md).

Trigger: a client awaits each script before it sends the next, through one router.   default     The first script
publishes 1 MB, and the second, on a key of another shard, a few bytes. No fault and no move.   --handover  All messages
have a few bytes and each client has one key, while `slotkv shard transfer-leadership` runs.

Cause: a script's message returns to the router in a frame of its own, which is not ordered with the script's reply
(call.EnqueueMessage and appendPushes in internal/server/shardservice/listener.go). The reply passes a large message. At
a handover it comes from the fence at the new leader, before the former leader has learned of the commit.
queuePublication (internal/router/publication_forwarder.go) forwards in the order of arrival, so the next script's
message goes first.

--control publishes only small messages, and transfers no leadership.
"""

import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients_support import Subscriber, start_router, transfer_leadership
from harness import IS_CONTROL, ROUTER_PORT, Connection, compute_slot, require_setup, run_reproduction

SCRIPT = "redis.call('INCR', KEYS[1]) return redis.call('PUBLISH', ARGV[1], ARGV[2])"
# The first shard owns the lower half of the slots.
FIRST_SHARD_KEY, SECOND_SHARD_KEY = "player:2", "player:1"


def publish_message(connection, key, channel, sequence, payload_bytes=0):
    reply = connection.run_command("EVAL", SCRIPT, 1, key, channel, (b"%d" % sequence).ljust(payload_bytes))
    require_setup(reply == 0, f"the script got {reply}")


def publish_pairs():
    connection = Connection(ROUTER_PORT)
    for sequence in range(0, 200, 2):
        publish_message(connection, SECOND_SHARD_KEY, "events:0", sequence, 0 if IS_CONTROL else 1_000_000)
        publish_message(connection, FIRST_SHARD_KEY, "events:0", sequence + 1)
        time.sleep(0.1)


def publish_during_handovers(cluster, subscriber):
    is_stopped = threading.Event()

    def publish_sequence(index):
        connection, sequence = Connection(ROUTER_PORT), 0
        while not is_stopped.is_set():
            publish_message(connection, f"{{{SECOND_SHARD_KEY}}}:{index}", f"events:{index}", sequence := sequence + 1)

    with ThreadPoolExecutor(16) as executor:
        futures = [executor.submit(publish_sequence, index) for index in range(16)]
        deadline = time.monotonic() + (15 if IS_CONTROL else 70)
        try:
            while time.monotonic() < deadline and not list_inversions(subscriber):
                time.sleep(0.7)
                if not IS_CONTROL:
                    transfer_leadership(cluster, 1)
        finally:
            is_stopped.set()
        for future in futures:
            future.result()


def list_inversions(subscriber):
    highest_sequences, inversions = {}, []
    for channel, payload in list(subscriber.messages):
        sequence, highest = int(payload), highest_sequences.get(channel, -1)
        if sequence < highest:
            inversions.append(f"{sequence} after {highest} on {channel.decode()}")
        highest_sequences[channel] = max(sequence, highest)
    return inversions


def reproduce(cluster):
    require_setup(
        compute_slot(FIRST_SHARD_KEY) < 8192 <= compute_slot(SECOND_SHARD_KEY), "the keys are not on different shards"
    )
    cluster.start_cluster()
    start_router(cluster)
    subscriber = Subscriber(ROUTER_PORT, "PSUBSCRIBE", "events:*")
    if "--handover" in sys.argv:
        publish_during_handovers(cluster, subscriber)
    else:
        publish_pairs()
    subscriber.wait_until_idle()
    inversions = list_inversions(subscriber)
    print(
        summary
        := f"{len(inversions)} of {len(subscriber.messages)} messages arrived after a later one: {inversions[:3]}"
    )
    return [summary] if inversions else []


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
