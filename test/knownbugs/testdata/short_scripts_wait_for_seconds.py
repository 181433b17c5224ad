"""If scripts of a few milliseconds overload many slots, requests take seconds instead of being refused after 400 ms.

Trigger: 1,500 connections repeat a script of 60,000 additions on keys of all slots, with GOMAXPROCS=2.

Cause: a long script, and each request that waits for its tag's lock, suspends its turn. Further requests then start,
up to the limits of mayStart in internal/server/scheduler/queue.go. The scriptGate limits only the runs on one slot.

--control uses 10 connections.
"""

import os
import random
import resource
import selectors
import time

from harness import IS_CONTROL, Connection, encode_command, run_reproduction

CONNECTION_COUNT, LOAD_SECONDS, MAX_REPLY_SECONDS, FILE_LIMIT = 10 if IS_CONTROL else 1500, 15, 3, 16384
SOURCE = "local sum = 0 for index = 1, 60000 do sum = sum + index end return redis.call('INCR', KEYS[1])"


def reproduce(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_LIMIT, FILE_LIMIT))
    os.environ["GOMAXPROCS"] = "2"
    keys = [f"p{number}" for number in range(5000)]
    cluster.start_cluster()
    port, longest_seconds, send_times = cluster.require_leader(keys[0]).port, 0, {}

    def send_request(client):
        send_times[client] = time.monotonic()
        client.sendall(encode_command("EVAL", SOURCE, 1, random.choice(keys)))

    with selectors.DefaultSelector() as selector:
        for client in [Connection(port).socket for _ in range(CONNECTION_COUNT)]:
            selector.register(client, selectors.EVENT_READ)
            send_request(client)
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline:
            for event, _ in selector.select(1):
                if event.fileobj.recv(4096).startswith(b":"):
                    longest_seconds = max(longest_seconds, time.monotonic() - send_times[event.fileobj])
                send_request(event.fileobj)
    print(summary := f"an accepted request took {longest_seconds:.1f} s")
    return [summary] if longest_seconds > MAX_REPLY_SECONDS else []


if __name__ == "__main__":
    run_reproduction(reproduce, memory="1024MiB")
