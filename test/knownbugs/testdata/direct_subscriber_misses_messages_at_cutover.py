"""A direct subscriber misses a message that is published between a cutover and its next subscription.

Cause: the old owner ends the subscription, and SSUBSCRIBE carries no position from which the new one could replay.

--control subscribes again before the message is published.
"""

from harness import IS_CONTROL, Connection, compute_slot, require_setup, run_reproduction

CHANNEL = "b"  # Shard 0 has it.


def subscribe_at_leader(cluster):
    subscriber = Connection(cluster.require_leader(CHANNEL).port)
    require_setup(isinstance(subscriber.run_command("SSUBSCRIBE", CHANNEL), list), "SSUBSCRIBE failed")
    return subscriber


def reproduce(cluster):
    cluster.start_cluster()
    subscriber = subscribe_at_leader(cluster)
    cluster.require_tool("migrate", "--slots", compute_slot(CHANNEL), "--to", 1, "--observe", "0s")
    require_setup(subscriber.read_reply()[0] == b"sunsubscribe", "the subscription has not ended")
    publisher = Connection(cluster.require_leader(CHANNEL).port)
    if IS_CONTROL:
        subscriber = subscribe_at_leader(cluster)
    require_setup(isinstance(publisher.run_command("SPUBLISH", CHANNEL, "first"), int), "SPUBLISH failed")
    if not IS_CONTROL:
        subscriber = subscribe_at_leader(cluster)
    require_setup(isinstance(publisher.run_command("SPUBLISH", CHANNEL, "second"), int), "SPUBLISH failed")
    return [] if subscriber.read_reply()[-1] == b"first" else ["the subscriber has missed the first message"]


if __name__ == "__main__":
    run_reproduction(reproduce, shard_count=2)
