"""ONCE applies twice if its commit takes longer than its TTL and a leader transfer follows at once.

Trigger: 8 clients each send ONCE with a TTL of 1 s in a MULTI with one HSET of 25 MB, while the followers run for only
a tenth of the time. After the last reply the leader gets SIGTERM, and its successor gets a retry within the TTL.

Cause: only the leader that committed a token knows the time of the commit. The stored expiry counts from the execution.

With --control the TTL is 60 s.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import IS_CONTROL, Connection, run_reproduction

CLIENT_COUNT, VALUE_BYTES, TTL_SECONDS = 8, 25_000_000, 60 if IS_CONTROL else 1


def create_purchase(tag):
    return ["ONCE", f"{{{tag}}}:token", TTL_SECONDS, "INCR", f"{{{tag}}}:count"]


def reproduce(cluster):
    for node in cluster.nodes:
        node.mount_disk("size=4g")
    cluster.start_cluster()
    leader, value, acknowledgements = cluster.require_leader(), os.urandom(VALUE_BYTES), []
    followers = [node for node in cluster.nodes if node is not leader]

    def run_transaction(tag):
        transaction = [["MULTI"], create_purchase(tag), ["HSET", f"{{{tag}}}:hash", "field", value], ["EXEC"]]
        reply = Connection(leader.port, timeout_seconds=40).run_pipeline(transaction)[-1]
        if reply == [1, 1]:
            acknowledgements.append((time.monotonic(), tag))
        print(f"{time.monotonic():.2f} s: client {tag} got {reply}")

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        pending = [executor.submit(run_transaction, tag) for tag in range(CLIENT_COUNT)]
        deadline = time.monotonic() + 30
        while pending and time.monotonic() < deadline:
            for signal_number, seconds in ((signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01)):
                for follower in followers:
                    follower.send_signal(signal_number)
                pending = wait(pending, seconds).not_done
    print(f"{len(acknowledgements)} of {CLIENT_COUNT} transactions were acknowledged")
    if not acknowledgements:
        return []
    acknowledged_at, tag = max(acknowledgements)
    leader.send_signal(signal.SIGTERM)
    while time.monotonic() - acknowledged_at < TTL_SECONDS:
        for node in followers:
            reply = node.run_command(*create_purchase(tag))
            elapsed_seconds = time.monotonic() - acknowledged_at
            if isinstance(reply, int):
                print(summary := f"a retry {elapsed_seconds:.2f} s after the reply 1 returned {reply}")
                return [summary] if reply == 2 and elapsed_seconds < 0.9 * TTL_SECONDS else []
    return []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="8192MiB")
