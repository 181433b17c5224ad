"""BLPOP over several slots takes an element of a later key while an earlier key has one, even if one transaction pushed
both.

Promise (docs/commands.md, docs/router.md, docs/guarantees.md): replies are those of Valkey, where BLPOP pops from the
first non-empty key; "blocking pops may span slots"; a transaction applies whole or not at all. The documented limit is
only that another command can take the element first.
Trigger: a consumer runs BLPOP {q}high {q}low OTHER, where OTHER is an empty list of another slot, while a producer
pushes to {q}high and {q}low in one transaction. In the control OTHER has the same hash tag.
Cause: splitPop and executeBlocking in internal/router/blocking.go run one pop for each key in turn, also for keys of
one slot, and do not check the earlier keys again.
"""

import random
import threading
import time

from harness import IS_CONTROL, require_setup, run_reproduction
from router_support import open_connection, start_router

ROUND_COUNT = 1000
KEYS = ["{q}high", "{q}low", "{q}other" if IS_CONTROL else "other"]


def reproduce(cluster):
    cluster.start_cluster()
    start_router(cluster)
    producer, consumer = open_connection(), open_connection()
    inverted_count = 0
    for _ in range(ROUND_COUNT):
        replies = []

        def push_elements(replies=replies):
            time.sleep(random.random() * 0.002)
            replies.extend(producer.run_pipeline([["MULTI"], ["RPUSH", KEYS[0], 1], ["RPUSH", KEYS[1], 1], ["EXEC"]]))

        thread = threading.Thread(target=push_elements)
        thread.start()
        time.sleep(random.random() * 0.002)
        popped_keys = [consumer.run_command("BLPOP", *KEYS, 10)[0] for _ in range(2)]
        thread.join()
        require_setup(replies[-1] == [1, 1], f"EXEC returned {replies[-1]}")
        require_setup(set(popped_keys) == {b"{q}high", b"{q}low"}, f"BLPOP took from {popped_keys}")
        inverted_count += popped_keys[0] != b"{q}high"
    print(summary := f"{inverted_count} of {ROUND_COUNT} pops took the element of {KEYS[1]} while {KEYS[0]} had one")
    return [summary] if inverted_count else []


run_reproduction(reproduce, shard_count=2)
