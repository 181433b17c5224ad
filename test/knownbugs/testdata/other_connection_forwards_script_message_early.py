"""The messages of one pipeline's scripts arrive out of order while another connection publishes on one of its slots.

One connection sends pipelines of two scripts on two shards, which publish consecutive numbers. Four others run a
script that publishes to another channel, on the slot of the second script. There is no fault. --control moves them to
a third slot.
"""

import threading

from harness import IS_CONTROL, ROUTER_PORT, Connection, require_setup, run_reproduction

SCRIPT = "redis.call('INCR', KEYS[1]) return redis.call('PUBLISH', ARGV[1], ARGV[2])"
PIPELINE_COUNT, SCRIPTS_PER_PIPELINE = 300, 20


def reproduce(cluster):
    cluster.start_cluster()
    cluster.start_router()
    first_tag, second_tag, third_tag = "{b}", "{a}", "{d}"  # Shard 0 owns only the first.
    subscriber = Connection(ROUTER_PORT)
    require_setup(isinstance(subscriber.run_command("SUBSCRIBE", "events"), list), "SUBSCRIBE failed")
    is_finished = threading.Event()

    def publish_to_other_channel():
        connection = Connection(ROUTER_PORT)
        while not is_finished.is_set():
            connection.run_command("EVAL", SCRIPT, 1, third_tag if IS_CONTROL else second_tag, "other", "x")

    for _ in range(4):
        threading.Thread(target=publish_to_other_channel, daemon=True).start()
    connection, message_count = Connection(ROUTER_PORT), PIPELINE_COUNT * SCRIPTS_PER_PIPELINE
    for first in range(0, message_count, SCRIPTS_PER_PIPELINE):
        numbers = range(first, first + SCRIPTS_PER_PIPELINE)
        commands = [("EVAL", SCRIPT, 1, second_tag if n % 2 else first_tag, "events", n) for n in numbers]
        replies = connection.run_pipeline(commands)
        require_setup(all(isinstance(reply, int) for reply in replies), f"a script failed: {replies}")
    is_finished.set()
    connection.run_command("PUBLISH", "events", "end")
    received = [int(payload) for payload in iter(lambda: subscriber.read_reply()[-1], b"end")]
    inversions = [(left, right) for left, right in zip(received, received[1:], strict=False) if left > right]
    print(summary := f"{len(inversions)} inversions in {len(received)} of {message_count} messages: {inversions[:3]}")
    return [summary] if inversions else []


run_reproduction(reproduce, shard_count=2, controller_count=1)
